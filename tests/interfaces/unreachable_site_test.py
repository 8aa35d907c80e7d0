"""Publishing while the process of site 2 is stopped."""

import os
import signal
from datetime import UTC, datetime

import psycopg
from cluster_test_case import GatewayTestCase, run_program

import firmdb


class UnreachableSiteTest(GatewayTestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(firmdb.Client(self.cluster_file))
        pattern = f"{self.cluster_file} --node 2.0"
        process_id = int(self.get_output(run_program("pgrep", "-f", pattern)))
        self.site_connection = self.enterContext(
            psycopg.connect(self.format_connection_string("dbname=site2"), autocommit=True)
        )
        self.copy_reading(self.site_connection, 9000)
        os.kill(process_id, signal.SIGSTOP)
        self.addCleanup(os.kill, process_id, signal.SIGCONT)

    def copy_reading(self, connection: psycopg.Connection, line: int) -> None:
        with connection.cursor().copy("COPY flow FROM STDIN") as copy:
            copy.write_row((0, line, 1.0, datetime.now(UTC)))

    def test_copy_of_readings_needs_no_home_site(self) -> None:
        for line in (9001, 9002):
            self.copy_reading(self.site_connection, line)
        query = "SELECT count(*) FROM flow WHERE site = 0 AND line > 9000"
        self.assertEqual(self.query_csv(query), ["2"])

    def test_python_error_lists_rows(self) -> None:
        rows = [(site, 0, 1.0, datetime.now(UTC)) for site in (0, 2, 1)]
        with self.assertRaises(firmdb.PublishError) as raised:
            self.client.publish_readings("flow", rows)
        result = raised.exception.result
        self.assertEqual(result.accepted_count, 2)
        self.assertEqual((result.unconfirmed_indexes, result.unreachable_sites), ((1,), (2,)))

    def test_copy_continues_after_failed_batch(self) -> None:
        with (
            psycopg.connect(self.format_connection_string(), autocommit=True) as connection,
            self.assertRaisesRegex(psycopg.Error, "unconfirmed lines: 1-3; unreachable sites: 2"),
            connection.cursor().copy("COPY flow FROM STDIN (FORMAT binary)") as copy,
        ):
            copy.set_types(["int4", "int4", "float8", "timestamptz"])
            for line in range(1, 5001):
                copy.write_row((2 if line <= 3 else 1, line, 1.0, datetime.now(UTC)))
        self.assertEqual(
            self.query_csv("SELECT mw FROM flow WHERE site = 1 AND line = 5000"), ["1"]
        )
