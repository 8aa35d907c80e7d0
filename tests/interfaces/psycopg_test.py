"""Unmodified psycopg 3 against the gateway."""

import select
import socket
import time
from datetime import UTC, datetime, timedelta
from typing import Any

import psycopg
from cluster_test_case import TIMEOUT_SECONDS, GatewayTestCase, run_program
from psycopg import errors


class PsycopgTest(GatewayTestCase):
    def connect(self, overrides: str = "", autocommit: bool = True) -> psycopg.Connection[Any]:
        connection = psycopg.connect(self.format_connection_string(overrides))
        connection.autocommit = autocommit
        self.addCleanup(connection.close)
        return connection

    def test_every_type_in_text_and_binary(self) -> None:
        connection = self.connect()
        for key, placeholder in enumerate(("%s", "%t", "%b")):
            row = (1, key, True, -(2**62), 0.1, "é'; --", datetime.now(UTC), timedelta(-2, 3, 4))
            connection.execute(f"INSERT INTO sample VALUES ({','.join([placeholder] * 8)})", row)
            for binary in (False, True):
                query = "SELECT * FROM sample WHERE site = 1 AND id = %s"
                self.assertEqual(connection.execute(query, [key], binary=binary).fetchall(), [row])

    def test_declared_parameter_types_override_inferred_ones(self) -> None:
        cursor = self.connect().execute("SELECT %s, %s + %s, 3 * %s, '$1'", [1, 1, 2.5, 0.5])
        self.assertEqual(cursor.fetchall(), [(1, 3.5, 1.5, "$1")])

    def test_default_transaction_mode(self) -> None:
        connection = self.connect(autocommit=False)
        connection.execute("CREATE TABLE bus (site int PRIMARY KEY) WITH (site_column = site)")
        connection.commit()
        connection.cursor().executemany("INSERT INTO bus VALUES (%s)", [(0,), (1,)])
        connection.commit()
        connection.execute("INSERT INTO bus VALUES (%s)", [2], prepare=True)
        with self.assertRaises(errors.UniqueViolation):
            connection.execute("INSERT INTO bus VALUES (0)")
        with self.assertRaises(errors.InFailedSqlTransaction):
            connection.execute("SELECT 1")
        connection.rollback()
        self.assertEqual(connection.execute("SELECT count(*) FROM bus").fetchall(), [(2,)])

    def test_statements_of_one_query_are_atomic(self) -> None:
        with self.assertRaises(errors.CheckViolation):
            self.connect().execute("INSERT INTO feeder VALUES (0, 1, 0); CALL add_load(0, 1, -1)")
        self.assertEqual(self.query_csv("SELECT * FROM feeder WHERE id = 1"), [])

    def test_explain_call(self) -> None:
        connection = self.connect()
        connection.execute("INSERT INTO feeder VALUES (1, 70, 5)")
        query = "EXPLAIN CALL add_load(1, %s, 3)"
        cursor = connection.execute(query, [70])
        self.assertEqual(cursor.statusmessage, "EXPLAIN")
        self.assertEqual([row[1:3] for row in cursor], [("intent", 0), ("commit", 2)])
        with connection.transaction():
            rows = connection.execute(query, [70]).fetchall()
        # It runs outside the block, so that it takes no locks.
        self.assertEqual([row[1:3] for row in rows], [("intent", 0), ("commit", 2)])
        self.assertEqual(self.query_csv("SELECT load_kw FROM feeder WHERE id = 70"), ["5"])

    def test_transaction_id_is_known_before_commit(self) -> None:
        connection = self.connect("dbname=site2")
        with connection.transaction():
            [id_row] = connection.execute("SELECT transaction_id()")
            connection.execute("INSERT INTO feeder VALUES (0, 2, 0)")
        query = "SELECT status FROM firmdb_transactions WHERE site = 2 AND id = %s"
        self.assertEqual(connection.execute(query, id_row).fetchall(), [("committed",)])

    def test_missed_deadline_has_sqlstate_and_transaction_id(self) -> None:
        connection = self.connect("options=-cdeadline=500ms", autocommit=False)
        with self.assertRaisesRegex(errors.QueryCanceled, r"transaction \w+-\w+: aborted"):
            connection.execute("INSERT INTO feeder VALUES (0, 3, 0)")
            time.sleep(0.6)
            connection.commit()

    def test_missing_reading_has_sqlstate(self) -> None:
        with self.assertRaises(errors.SnapshotTooOld):
            self.connect().execute("SELECT mw FROM flow WHERE site = 0 AND line = 404")

    def test_more_critical_transaction_causes_conflict(self) -> None:
        critical = self.connect("options=-ccriticality=15")
        critical.execute("INSERT INTO feeder VALUES (1, 4, 0)")
        background = self.connect(autocommit=False)
        background.execute("SELECT * FROM feeder WHERE site = 1 AND id = 4 FOR UPDATE")
        critical.execute("CALL add_load(1, 4, 5)")
        with self.assertRaises(errors.SerializationFailure):
            background.execute("UPDATE feeder SET load_kw = 1 WHERE site = 1 AND id = 4")
            background.commit()

    def test_copy_and_published_reading(self) -> None:
        cursor = self.connect().cursor()
        with cursor.copy("COPY flow FROM STDIN") as copy:
            copy.write_row((1, 5, 10.5, datetime.now(UTC) - timedelta(seconds=1)))
        cursor.execute("INSERT INTO flow VALUES (%s, 5, %s, now())", [2, 1.0])
        cursor.execute("SELECT sum(mw) FROM flow WHERE site IN (1, 2) AND line = 5")
        self.assertEqual(cursor.fetchall(), [(11.5,)])

    def test_role_logs_in_with_its_own_privileges(self) -> None:
        self.connect().execute("CREATE ROLE feed PASSWORD 'pw'; GRANT INSERT ON flow TO feed")
        feed = self.connect("user=feed password=pw")
        self.assertEqual(feed.execute("INSERT INTO flow VALUES (0, 6, 1, now())").rowcount, 1)
        for statement in ("SELECT * FROM feeder", "DROP TABLE sample"):
            with self.assertRaises(errors.InsufficientPrivilege):
                feed.execute(statement)

    def test_wrong_password_and_unknown_role_are_rejected_alike(self) -> None:
        for overrides in ("password=wrong", "user=nobody"):
            with self.assertRaisesRegex(psycopg.OperationalError, "authentication failed"):
                self.connect(overrides)
        self.assertEqual((self.directory / "credentials/admin.password").stat().st_mode & 0o77, 0)

    def test_required_tls_and_connection_limit(self) -> None:
        pem_file = self.directory / "gateway.pem"
        request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=127.0.0.1"
        self.get_output(run_program(*request.split(), "-keyout", pem_file, "-out", pem_file))
        port = self.start_gateway(
            "--require-tls", "--max-connections=1", f"--tls-certificate={pem_file}"
        )
        with self.assertRaisesRegex(psycopg.OperationalError, "requires TLS"):
            self.connect(f"port={port} sslmode=disable")
        verified = f"port={port} sslmode=verify-full sslrootcert={pem_file}"
        self.assertTrue(self.connect(verified).pgconn.ssl_in_use)
        with self.assertRaisesRegex(psycopg.OperationalError, "max-connections"):
            self.connect(verified)

    def test_result_that_ends_at_a_tls_record_boundary_arrives(self) -> None:
        """libpq waits for the socket even if OpenSSL holds the rest of the last record."""
        connection = self.connect("sslmode=require")
        connection.execute(
            "CREATE TABLE page (site int, id int, line text, PRIMARY KEY (site, id))"
            " WITH (site_column = site)"
        )
        rows = ",".join(f"(0, {key}, '{'x' * 6000}')" for key in range(10))
        connection.execute(f"INSERT INTO page VALUES {rows}")
        # With 5 rows and records of 16 KiB, the second record does not fit behind a partial row.
        for row_count in range(10):
            pgconn = self.connect("sslmode=require").pgconn
            pgconn.send_query(b"SELECT line FROM page WHERE site = 0 AND id < %d" % row_count)
            results = []
            while not results or results[-1] is not None:
                if pgconn.is_busy():
                    readable = select.select([pgconn.socket], [], [], TIMEOUT_SECONDS / 6)[0]
                    self.assertTrue(readable, f"the result of {row_count} rows is incomplete")
                    pgconn.consume_input()
                else:
                    results.append(pgconn.get_result())
            self.assertEqual([result.ntuples for result in results if result], [row_count])
            pgconn.finish()

    def test_malformed_input_closes_only_its_connection(self) -> None:
        connection = self.connect()
        with socket.create_connection(("127.0.0.1", self.port), TIMEOUT_SECONDS) as other:
            other.sendall(b"GET / HTTP/1.1\r\n\r\n")
            self.assertIn(b"08P01", other.recv(4096))
        self.assertEqual(connection.execute("SELECT 1").fetchall(), [(1,)])
