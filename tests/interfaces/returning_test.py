"""RETURNING through Python, SQL sessions and the gateway, also when its values are late."""

import pickle
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
from cluster_test_case import EXECUTABLE, TIMEOUT_SECONDS, GatewayTestCase, run_program

import firmdb

INCREMENT = "UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 1 AND id = {} RETURNING load_kw"


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.02)


class ReturningTest(GatewayTestCase):
    def setUp(self):
        self.client = self.enterContext(firmdb.Client(self.cluster_file))

    def add_feeder(self, feeder_id):
        self.client.execute_sql(
            "INSERT INTO feeder VALUES (1, $1, 10, 'a'), (2, $1, 20, 'b')", [feeder_id], timeout=30
        )

    @contextmanager
    def delay_writes(self, feeder_id):
        """Keep an undecided intent on the feeder of site 1, which later writes apply after."""
        update = "UPDATE feeder SET note = 'c' WHERE site IN (1, 2) AND id = $1"
        locks = "SELECT count(*) FROM firmdb_locks WHERE site = 1"
        with ThreadPoolExecutor() as executor:
            with self.client.begin_transaction(timeout=60, criticality=15) as holder:
                holder.execute_sql(f"SELECT * FROM feeder WHERE site = 2 AND id = {feeder_id}")
                writer = executor.submit(
                    self.client.execute_sql, update, [feeder_id], timeout=60, criticality=9
                )
                wait_until(lambda: self.client.execute_sql(locks, timeout=30).rows != [(0,)])
                yield
            writer.result()

    def test_every_interface_returns_the_new_values(self):
        self.add_feeder(1)
        statement = (
            "UPDATE feeder SET load_kw = load_kw + 1 WHERE site IN (1, 2) AND id = 1 "
            "RETURNING load_kw, note"
        )
        result = self.client.execute_sql(statement, timeout=30)
        self.assertEqual(result.rows, [(11, "a"), (21, "b")])
        self.assertEqual(self.client.get_outcome(result.transaction_id).result, result)
        with psycopg.connect(self.format_connection_string(), autocommit=True) as connection:
            connection.execute("SET deadline = '30s'")
            self.assertEqual(connection.execute(statement).fetchall(), [(12, "a"), (22, "b")])
        self.assertIn("13,a", self.query_csv(f"SET deadline = '30s'; {statement}"))

    def test_python_raises_only_when_late_rows_are_read(self):
        self.add_feeder(2)
        with self.delay_writes(2):
            result = self.client.execute_sql(INCREMENT.format(2), timeout=3)
        self.assertEqual(result.affected_row_count, 1)
        with self.assertRaisesRegex(firmdb.ResultUnavailableError, "has committed"):
            len(pickle.loads(pickle.dumps(result)).rows)
        wait_until(lambda: self.client.get_outcome(result.transaction_id).reason == "none")
        self.assertEqual(self.client.get_outcome(result.transaction_id).result.rows, [(11,)])

    def test_gateway_reports_late_rows_and_explain_has_them(self):
        self.add_feeder(3)
        with psycopg.connect(self.format_connection_string(), autocommit=True) as connection:
            connection.execute("SET deadline = '3s'")
            with self.delay_writes(3), self.assertRaises(psycopg.Error) as raised:
                connection.execute(INCREMENT.format(3))
        self.assertEqual(raised.exception.sqlstate, "08007")
        self.assertIn("has committed", raised.exception.diag.message_primary)
        _, transaction_id, status = raised.exception.diag.message_detail.split(maxsplit=2)
        self.assertEqual(status, "committed (result_unavailable)")
        command = [EXECUTABLE, "explain", "-C", self.cluster_file, transaction_id.rstrip(":")]
        wait_until(lambda: "returned       (11)" in run_program(*command).stdout)
