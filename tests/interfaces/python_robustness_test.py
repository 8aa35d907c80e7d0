"""Signals, repeated calls and unrepresentable values in the Python package."""

import multiprocessing
import signal
import threading
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal

import numpy as np
from cluster_test_case import TIMEOUT_SECONDS, ClusterTestCase

import firmdb


class InterruptError(Exception):
    pass


class PythonRobustnessTest(ClusterTestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(firmdb.Client(self.cluster_file))

    def test_signal_handler_that_raises_drops_no_record(self) -> None:
        def raise_interrupt(*_: object) -> None:
            raise InterruptError

        def interrupt_and_insert(feeder: int) -> None:
            signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGUSR1)
            self.client.execute_sql("INSERT INTO feeder VALUES (0, $1)", [feeder], timeout=50)

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.SIG_DFL)
        signal.signal(signal.SIGUSR1, raise_interrupt)
        changes = self.enterContext(self.client.follow_changes(raise_on_silence=False))
        for feeder in range(100, 105):
            writer = threading.Timer(0.02, interrupt_and_insert, [feeder])
            with self.assertRaises(InterruptError):
                writer.start()
                changes.read_record(TIMEOUT_SECONDS)
            writer.join()
            change = changes.read_record(TIMEOUT_SECONDS)
            self.assertEqual(change and change.row[1], feeder)

    def test_outcomes_of_rejected_calls_are_readable(self) -> None:
        outcomes = self.enterContext(self.client.follow_outcomes(raise_on_silence=False))
        late_time = datetime.max.replace(tzinfo=timezone(-timedelta(hours=5)))
        for procedure, arguments in [("add_load", [0, 1, late_time]), ("x" + "é" * 60, [])]:
            with self.assertRaises(firmdb.AbortedError):
                self.client.call_procedure(procedure, arguments, timeout=50)
        last = self.client.execute_sql("INSERT INTO feeder VALUES (0, 200)", timeout=50)
        received = []
        for outcome in outcomes:
            received += outcome.arguments
            if outcome.transaction_id == last.transaction_id:
                break
        self.assertIn(datetime.max.replace(tzinfo=UTC), received)

    def test_text_with_nul_is_rejected(self) -> None:
        with self.assertRaisesRegex(firmdb.AbortedError, "NUL or invalid UTF-8 at byte 2"):
            self.client.execute_sql(
                "INSERT INTO feeder VALUES (0, 300, 0, $1)", ["a\0b"], timeout=50
            )

    def test_repeated_commit_has_the_same_result(self) -> None:
        transaction = self.client.begin_transaction(timeout=50)
        transaction.execute_sql("INSERT INTO feeder VALUES (0, 400)")
        transaction.commit()
        transaction.rollback()
        transaction.commit()
        transaction = self.client.begin_transaction(timeout=50)
        transaction.rollback()
        for _ in range(2):
            with self.assertRaises(firmdb.AbortedError) as caught:
                transaction.commit()
            self.assertEqual(caught.exception.reason, "rolled_back")

    def test_decimal_is_not_stored_as_another_number(self) -> None:
        for text in ("1e400", "1e-400"):
            with self.assertRaises(OverflowError):
                self.client.execute_sql("SELECT $1::float8", [Decimal(text)], timeout=50)
        for text in ("9007199254740993.9", "2.00000000000000000001"):
            with self.assertRaises(firmdb.AbortedError):
                self.client.call_procedure("add_load", [0, 1, Decimal(text)], timeout=50)
            result = self.client.execute_sql("SELECT $1::float8", [Decimal(text)], timeout=50)
            self.assertEqual(result.rows, [(float(text),)])

    def test_numpy_values_without_a_type_are_rejected(self) -> None:
        for value in (np.complex128(3 + 4j), np.timedelta64(5, "ns"), np.datetime64(5, "ns")):
            with self.assertRaises(TypeError):
                self.client.execute_sql("SELECT $1::float8", [value], timeout=50)

    def test_forked_process_gets_errors_and_can_connect(self) -> None:
        inherited = [firmdb.Client(self.cluster_file)]
        streams = [inherited[0].follow_changes(cursor="forked", raise_on_silence=False)]

        def run_child() -> None:
            with self.assertRaisesRegex(firmdb.InvalidRequestError, "another process"):
                inherited[0].execute_sql("SELECT 1")
            with self.assertRaisesRegex(firmdb.InvalidRequestError, "another process"):
                streams[0].read_record()
            streams.clear()
            inherited[0] = firmdb.Client(self.cluster_file)
            inherited[0].execute_sql("SELECT 1", timeout=50)

        child = multiprocessing.get_context("fork").Process(target=run_child)
        child.start()
        self.addCleanup(child.kill)
        child.join(TIMEOUT_SECONDS)
        self.assertEqual(child.exitcode, 0)
        self.assertEqual(inherited[0].execute_sql("SELECT 1", timeout=50).rows, [(1,)])
