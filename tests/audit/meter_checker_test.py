"""Each test adds one defect to a correct history of meters and expects the audit to name it."""

import unittest
from dataclasses import replace

from firmdb_audit import check_meters
from firmdb_audit.check_transactions import check_serializability
from firmdb_audit.history import (
    HOT_METER_COUNT,
    History,
    Operation,
    StreamedChange,
    StreamedOutcome,
    StreamLog,
    list_initial_meters,
)

CHECKS = (
    check_meters.check_meter_writes,
    check_meters.check_meter_reads,
    check_meters.check_meter_errors,
    check_meters.check_meter_rules,
    check_serializability,
)
FIRST, SECOND = (0, 0), (1, 3)


class MeterTest(unittest.TestCase):
    def setUp(self):
        self.meters = {meter[:2]: meter for site in (0, 1) for meter in list_initial_meters(site)}
        self.changes = [StreamedChange("", "audit_meter", False, m) for m in self.meters.values()]
        self.history = History(streams=[StreamLog(0, "changes", records=self.changes)])
        self.operations = {}
        self.add_write("increment_meter", 0.1, (1, 50.1), {FIRST: {"total": 1, "energy": 50.1}})
        self.add_write("increment_totals", 5, (6, -5), {FIRST: {"total": 6}, SECOND: {"total": -5}})
        energies = {FIRST: {"energy": 50.1 - 20}, SECOND: {"energy": 70.0}}
        self.add_write("transfer_energy", 20, (70.0,), energies)
        self.add_wide_write("assign_stage", 95, lambda _: {"level": 95})
        self.add_write("raise_levels", 7, (False,), {FIRST: {"level": 0}, SECOND: {"level": 1}})
        self.add_write("swap_stages", 0, (0, 1), {FIRST: {"stage": 1}, SECOND: {"stage": 0}})
        self.add_write("store_sample", 0, (9, None), {FIRST: {"total": 15}, (1, 1): {"sample": 9}})
        self.operations["store_sample"].meter_keys = [FIRST]
        self.add_wide_write("increment_stage", 2, lambda meter: {"total": meter.total + 2})
        hot_meters = [meter for meter in self.meters.values() if meter.id < HOT_METER_COUNT]
        self.reader = Operation("reader", "read_meters", "second", meter_reads=hot_meters)
        self.summary = Operation("summary", "summarize_stage")
        self.summary.result_rows = [("increment_stage", 2, 95, 1494)]
        self.history.operations += [self.reader, self.summary]
        self.assert_violations()

    def add_write(self, kind, amount, result, columns_by_key, token=None):
        token = token or kind
        operation = Operation(token, kind, "first", meter_keys=list(columns_by_key), amount=amount)
        operation.result_rows = result and [result]
        self.history.operations.append(operation)
        self.operations[kind] = operation
        for key, columns in columns_by_key.items():
            self.meters[key] = self.meters[key]._replace(token=token, **columns)
            self.changes.append(StreamedChange(kind, "audit_meter", False, self.meters[key]))

    def add_wide_write(self, kind, amount, compute_columns):
        meters = (meter for meter in self.meters.values() if meter.stage == 0)
        self.add_write(kind, amount, None, {meter[:2]: compute_columns(meter) for meter in meters})
        self.operations[kind].meter_keys = []

    def list_changes(self, kind):
        return [change for change in self.changes if change.transaction_id == kind]

    def list_violations(self):
        return {violation.kind for check in CHECKS for violation in check(self.history)}

    def assert_violations(self, *kinds):
        self.assertEqual(self.list_violations(), set(kinds))

    def test_wrong_returned_value(self):
        for operation in self.operations.values():
            if rows := operation.result_rows:
                operation.result_rows = [(rows[0][0] + 1, *rows[0][1:])]
                self.assert_violations("P3.wrong_returned_value")
                operation.result_rows = rows

    def test_result_is_never_supplied(self):
        self.operations["increment_totals"].result_rows = None
        self.assert_violations("P2.result_never_available")

    def test_wrong_write(self):
        for kind in self.operations:
            change = self.list_changes(kind)[-1]
            meter, change.row = change.row, change.row._replace(energy=change.row.energy + 1e-12)
            self.assertIn("P3.wrong_write", self.list_violations(), kind)
            change.row = meter

    def test_wrong_branch(self):
        change = self.list_changes("raise_levels")[0]
        change.row = change.row._replace(level=102)
        self.assert_violations("P3.wrong_write")

    def test_negative_energy(self):
        energies = {(0, 1): {"energy": -10}, (0, 2): {"energy": 110.0}}
        self.add_write("transfer_energy", 60, (110.0,), energies, token="overdraft")
        self.assert_violations("P3.guard_broken")

    def test_later_writer_reads_older_sample(self):
        self.changes[:] = [each for each in self.changes if each.transaction_id != "store_sample"]
        self.history.operations = []
        self.add_write("store_sample", 0, (5, None), {FIRST: {"total": 11}, (1, 1): {"sample": 5}})
        self.operations["store_sample"].meter_keys = [FIRST]
        self.assertIn("P3.wrong_write", self.list_violations())

    def test_wide_update_omits_row(self):
        self.changes.remove(self.list_changes("increment_stage")[-1])
        self.assert_violations("P1.partial_or_repeated_write")

    def test_wide_update_uses_old_stage(self):
        (change,) = (
            each for each in self.list_changes("increment_stage") if each.row[:2] == SECOND
        )
        change.row = self.meters[FIRST]._replace(token="increment_stage", total=17)
        self.history.operations.remove(self.reader)
        self.assert_violations("P3.wrong_write")

    def test_status_contradicts_writes(self):
        self.operations["swap_stages"].status = "aborted"
        self.assert_violations("P1.aborted_write_visible")
        self.operations["swap_stages"].status = "committed"
        self.history.operations.append(Operation("lost", "increment_meter", meter_keys=[FIRST]))
        self.assert_violations("P1.lost_commit")

    def test_write_without_operation(self):
        self.history.operations.remove(self.operations["swap_stages"])
        self.assert_violations("P1.partial_or_repeated_write")

    def test_rule_fires_once_for_each_crossing(self):
        self.history.operations.remove(self.reader)
        self.history.has_meter_rules = True
        totals = {FIRST: {"total": 10}, SECOND: {"total": 2}}
        self.add_write("increment_totals", -5, (10, 2), totals, token="crossing")
        self.assert_violations("P4.missing_outcome")
        child = StreamedOutcome("child", "committed", procedure="audit_report_crossing")
        child.arguments = (*SECOND, "crossing", "total")
        outcomes = [child]
        self.history.streams.append(StreamLog(0, "outcomes", records=outcomes))
        self.assert_violations()
        for arguments in (child.arguments, (*FIRST, "crossing", "total")):
            outcomes[1:] = [replace(child, arguments=arguments)]
            self.assert_violations("P4.wrong_firing_count")

    def test_error_without_cause(self):
        transfer = Operation("failed", "transfer_energy", meter_keys=[SECOND, FIRST], amount=60)
        transfer.status, transfer.reason = "aborted", "constraint_violation"
        transfer.ended_at = 1
        self.history.operations.append(transfer)
        self.assert_violations()
        # By then, the source's 50 have become 70.
        transfer.started_at = 1
        self.assert_violations("P3.false_error")
        transfer.started_at, transfer.reason = 0, "data_error"
        self.assert_violations("P3.false_error")

    def test_read_of_unwritten_version(self):
        self.reader.meter_reads[0] = self.reader.meter_reads[0]._replace(total=1000)
        self.assert_violations("P3.uncommitted_read")

    def test_read_omits_row(self):
        self.reader.meter_reads.pop()
        self.assert_violations("P3.wrong_rows")

    def test_read_sees_half_of_a_commit(self):
        self.reader.meter_reads[0] = self.list_changes("swap_stages")[0].row
        self.assert_violations("P3.dependency_cycle")

    def test_summary_sees_half_of_a_wide_update(self):
        self.summary.result_rows = [("assign_stage", 0, 95, 747), ("increment_stage", 2, 95, 747)]
        self.assert_violations("P3.wrong_rows", "P3.dependency_cycle")

    def test_client_misses_its_own_commit(self):
        self.summary.client, self.summary.result_rows = "first", [("initial", 0, 0, 1494)]
        self.assert_violations("P3.dependency_cycle")


if __name__ == "__main__":
    unittest.main()
