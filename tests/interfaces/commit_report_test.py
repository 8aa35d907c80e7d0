"""Values and reports that the client or the gateway must pass on whole."""

import os
import signal
from datetime import timedelta

import psycopg
from cluster_test_case import GatewayTestCase, run_program

import firmdb

INTERLOCK = """
CREATE TABLE closing (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE check_closings() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT count(*) FROM closing WHERE is_reachable(site)) > 9 THEN
        RAISE EXCEPTION 'too many closings';
    END IF;
END $$;
CREATE RULE interlock AS ON INSERT TO closing
DO ALSO SELECT trigger_transaction(check_closings(), coupling => 'deferred');
"""


class CoarseTimedelta(timedelta):
    """Like a Timedelta of pandas 2 with a resolution of seconds, its C fields are zero."""

    days, seconds, microseconds = 1, 900, 0


class ValueTest(GatewayTestCase):
    def test_timedelta_subclass_is_read_by_its_attributes(self):
        with firmdb.Client(self.cluster_file) as client:
            result = client.execute_sql("SELECT $1::interval", [CoarseTimedelta()], timeout=20)
        self.assertEqual(result.rows, [(timedelta(days=1, minutes=15),)])

    def test_copy_through_the_extended_protocol_is_complete(self):
        with psycopg.connect(self.format_connection_string(), autocommit=True) as connection:
            connection.pgconn.exec_params(b"COPY feeder TO STDOUT (FORMAT binary)", [])
            data = b""
            while (chunk := connection.pgconn.get_copy_data(0))[0] > 0:
                data += bytes(chunk[1])
            while connection.pgconn.get_result():
                pass
        self.assertEqual(data, b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"\xff\xff")


class SkippedSiteTest(GatewayTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        result = cls.run_sql("-c", INTERLOCK)
        assert result.returncode == 0, result.stderr
        process_id = int(run_program("pgrep", "-f", f"{cls.cluster_file} --node 2.0").stdout)
        cls.addClassCleanup(os.kill, process_id, signal.SIGCONT)
        os.kill(process_id, signal.SIGSTOP)

    def test_python_transaction_names_the_site_that_is_still_armed(self):
        with firmdb.Client(self.cluster_file) as client:
            with client.begin_transaction(timeout=10) as transaction:
                transaction.execute_sql("CALL disarm_rule('overload')")
            self.assertIn(2, transaction.skipped_sites)

    def test_commit_and_copy_warn_once(self):
        warnings = []
        with psycopg.connect(self.format_connection_string()) as connection:
            connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
            connection.execute("INSERT INTO closing VALUES (0, 1)")
            connection.commit()
            self.assertRegex("|".join(warnings), r"^skipped sites: (1, )?2$")
            warnings.clear()
            connection.autocommit = True
            with connection.cursor().copy("COPY closing FROM STDIN") as copy:
                copy.write_row((0, 2))
            self.assertRegex("|".join(warnings), r"^skipped sites: (1, )?2$")
