"""The firmdb Python package against a real cluster."""

import itertools
import pickle
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import numpy as np
from cluster_test_case import TIMEOUT_SECONDS, ClusterTestCase

import firmdb


class PythonPackageTest(ClusterTestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(firmdb.Client(self.cluster_file, site=1))

    def insert_feeder(self, key: int) -> None:
        self.client.execute_sql("INSERT INTO feeder VALUES (1, $1, 10)", [key])

    def get_load(self, key: int) -> firmdb.Value:
        query = "SELECT load_kw FROM feeder WHERE site = 1 AND id = $1"
        return self.client.execute_sql(query, [key], read_only=True).rows[0][0]

    def test_every_type_round_trips(self) -> None:
        row = (2, 1, False, -(2**63), 0.1, None, datetime.now(UTC), timedelta(-2, 3, 4))
        self.client.execute_sql("INSERT INTO sample VALUES ($1, $2, $3, $4, $5, $6, $7, $8)", row)
        self.assertEqual(list(self.client.scan_table("sample")), [row])

    def test_unconvertible_values_raise_builtin_exceptions(self) -> None:
        naive_time = datetime.now(UTC).replace(tzinfo=None)
        for value, exception in ((2**63, OverflowError), (naive_time, ValueError), ({}, TypeError)):
            self.assertRaises(exception, self.client.execute_sql, "SELECT $1::text", [value])

    def test_list_is_an_array(self) -> None:
        for values, name in (
            ([3, None, -(2**63)], "bigint"),
            ([0.1, 1e300], "float8"),
            (["", "NULL", 'a,"b\\'], "text"),
            ([datetime.now(UTC)], "timestamptz"),
            ([timedelta(-2, 3, 4)], "interval"),
            ([True, False], "boolean"),
            ([], "int"),
        ):
            result = self.client.execute_sql(f"SELECT unnest($1::{name}[])", [values])
            self.assertEqual([row[0] for row in result.rows], values)
        self.assertRaises(TypeError, self.client.execute_sql, "SELECT $1::int[]", [[[1]]])

    def test_other_number_types_convert_without_loss(self) -> None:
        values = [Decimal(2**53 + 1), Decimal("0.5"), np.True_, np.int32(7)]
        result = self.client.execute_sql("SELECT $1::bigint, $2::float8, $3::bool, $4::int", values)
        self.assertEqual(result.rows, [(2**53 + 1, 0.5, True, 7)])

    def test_set_and_bytes_are_not_rows(self) -> None:
        for parameters in ({1}, b"a"):
            self.assertRaises(TypeError, self.client.execute_sql, "SELECT $1::int", parameters)

    def test_negative_arguments_are_named(self) -> None:
        with self.assertRaisesRegex(firmdb.InvalidRequestError, "criticality -1 is outside"):
            self.client.execute_sql("SELECT 1", criticality=-1)
        with self.assertRaisesRegex(firmdb.InvalidRequestError, "site -1 is outside"):
            firmdb.Client(self.cluster_file, site=-1)
        with self.assertRaisesRegex(firmdb.InvalidRequestError, "start_sequence -1 is outside"):
            self.client.follow_changes(0, -1)

    def test_errors_survive_pickling(self) -> None:
        for error in (
            firmdb.OutcomeUnknownError("no answer", "site_unreachable", "1-2"),
            firmdb.PublishError("refused", "overload", firmdb.PublishResult(1, 0, 1, 0)),
            firmdb.StreamGapError(3, 4),
            firmdb.StreamSilenceError(),
        ):
            copy = pickle.loads(pickle.dumps(error))
            self.assertEqual((repr(copy), vars(copy)), (repr(error), vars(error)))

    def test_failures_have_distinct_exceptions(self) -> None:
        self.insert_feeder(1)
        with self.assertRaises(firmdb.ConstraintError) as raised:
            self.client.call_procedure("add_load", [1, 1, -11])
        self.assertIsNotNone(raised.exception.transaction_id)
        with self.assertRaises(firmdb.StaleReadingError):
            self.client.execute_sql("SELECT mw FROM flow WHERE site = 0 AND line = 404")
        with self.assertRaises(firmdb.InvalidRequestError):
            self.client.apply_definitions("DROP TABLE missing")
        with self.assertRaises(firmdb.AbortedError):
            self.client.call_procedure("add_load", [1, 1, 1], read_only=True)
        with (
            self.assertRaises(firmdb.DeadlineMissedError),
            self.client.begin_transaction(timeout=0.5),
        ):
            time.sleep(1)

    def test_context_manager_commits_or_rolls_back(self) -> None:
        self.insert_feeder(2)
        with self.client.begin_transaction() as transaction:
            transaction.execute_sql("CALL add_load(1, 2, $1)", [5])
        self.assertEqual(self.client.get_outcome(transaction.transaction_id).status, "committed")
        with self.assertRaises(KeyError), self.client.begin_transaction() as transaction:
            transaction.execute_sql("CALL add_load(1, 2, 100)")
            raise KeyError
        self.assertEqual(self.get_load(2), 15)

    def test_published_reading_appears_as_outcome_and_change(self) -> None:
        outcomes = self.enterContext(self.client.follow_outcomes(raise_on_silence=False))
        changes = self.enterContext(self.client.follow_changes(raise_on_silence=False))
        self.insert_feeder(3)
        self.assertEqual(next(changes).transaction_id, next(outcomes).transaction_id)
        sampled_at = datetime.now(UTC) - timedelta(seconds=1)
        rows = [(site, 3, 600 * (site % 2 + 1), sampled_at) for site in range(3)]
        self.assertEqual(self.client.publish_readings("flow", rows).accepted_count, 3)
        outcome = next(outcomes)
        self.assertEqual((outcome.rule, outcome.status), ("overload", "committed"))
        self.assertEqual((outcome.criticality, outcome.event_time), (12, sampled_at))
        change = next(changes)
        self.assertEqual(change.transaction_id, outcome.transaction_id)
        self.assertEqual((change.table, change.row), ("feeder", (1, 3, 11, None)))

    def test_rejected_reading_leaves_others_published(self) -> None:
        now = datetime.now(UTC) - timedelta(seconds=1)
        with self.assertRaises(firmdb.PublishError) as raised:
            self.client.publish_readings("flow", [(0, 4, float("inf"), now), (0, 5, 1.0, now)])
        self.assertEqual(raised.exception.result, firmdb.PublishResult(1, 0, 1, 0))

    def test_slow_reader_receives_more_changes_than_its_queue_holds(self) -> None:
        change_count = 20_000
        changes = self.enterContext(self.client.follow_changes(0, raise_on_silence=False))
        data = "".join(f"0\t{key}\n" for key in range(change_count))
        self.get_output(self.run_sql("-c", "COPY feeder (site, id) FROM STDIN", stdin=data))
        sequences = [change.sequence for change in itertools.islice(changes, change_count)]
        self.assertEqual(sequences, list(range(sequences[0], sequences[0] + change_count)))

    def test_stream_resumes_only_from_its_own_sequence_numbers(self) -> None:
        with self.client.follow_changes(raise_on_silence=False) as changes:
            self.insert_feeder(77)
            change = next(changes)
            self.assertEqual(change.sequence, changes.start_sequence)
        with self.client.follow_changes(1, change.sequence, raise_on_silence=False) as changes:
            self.assertEqual(next(changes), change)
        with self.assertRaisesRegex(firmdb.InvalidRequestError, "another stream, site or cluster"):
            self.client.follow_outcomes(1, change.sequence)

    def test_blocked_reader_does_not_block_other_threads(self) -> None:
        self.insert_feeder(6)
        changes = self.enterContext(self.client.follow_changes(2, raise_on_silence=False))
        with ThreadPoolExecutor(5) as pool:
            reader = pool.submit(lambda: list(changes))
            list(pool.map(self.client.call_procedure, ["add_load"] * 20, [[1, 6, 1]] * 20))
            changes.close()
            self.assertEqual(reader.result(TIMEOUT_SECONDS), [])
        self.assertEqual(self.get_load(6), 30)
