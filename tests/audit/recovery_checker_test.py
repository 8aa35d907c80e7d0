"""Each test adds one defect to a correct recovery of site 0, or to merged streams of two shards."""

import unittest
from dataclasses import replace

from firmdb_audit.check_features import check_cursor_delivery
from firmdb_audit.check_recovery import check_recoveries
from firmdb_audit.check_streams import check_sequences
from firmdb_audit.history import (
    CursorSession,
    History,
    Operation,
    Recovery,
    StreamedChange,
    StreamLog,
)


class RecoveryTest(unittest.TestCase):
    def setUp(self):
        report = "half_lost half timestamp=1 lost_at=0 kept_at=1\nlost remote timestamp=2 lost_at=0"
        self.recovery = Recovery(0, "backup", source_taken_at=10, ended_at=20, report=report)
        self.add_operation("saved", 5, 0, [0, 1], stored_sites=[0, 1])
        self.add_operation("half", 15, 0, [0, 1], stored_sites=[1])
        self.add_operation("remote", 15, 1, [0], stored_sites=[])
        self.add_operation("local", 15, 0, [0], stored_sites=[])
        self.add_operation("unrelated", 15, 1, [1, 2], stored_sites=[1, 2])
        self.add_operation("later", 25, 0, [0], stored_sites=[0])
        self.assert_violations()

    def add_operation(self, token, time, home_site, sites, stored_sites):
        operation = Operation(token, "", home_site=home_site, started_at=time, ended_at=time)
        operation.entry_sites, operation.transaction_id = sites, token
        self.recovery.operations.append(operation)
        self.recovery.entries += [
            (site, sites.index(site) + 1, token, token) for site in stored_sites
        ]
        return operation

    def assert_violations(self, *kinds):
        violations = check_recoveries(History(recoveries=[self.recovery]))
        self.assertEqual([violation.kind for violation in violations], list(kinds))

    def test_commit_before_the_backup_is_lost(self):
        self.add_operation("new", 5, 0, [0], stored_sites=[])
        self.assert_violations("P1.lost_commit")

    def test_commit_after_the_recovery_is_lost(self):
        self.add_operation("new", 25, 0, [0], stored_sites=[])
        self.assert_violations("P1.lost_commit")

    def test_surviving_site_loses_its_part(self):
        self.add_operation("new", 15, 0, [0, 1], stored_sites=[0])
        self.assert_violations("P1.partial_or_repeated_write")

    def test_report_omits_losses(self):
        self.recovery.report = ""
        self.assert_violations("recovery.unreported_loss", "recovery.unreported_loss")

    def test_whole_commit_is_lost_only_if_in_doubt(self):
        self.add_operation("new", 15, 0, [0, 1], stored_sites=[])
        self.assert_violations("P1.partial_or_repeated_write")
        self.recovery.report += "\nin_doubt new"
        self.assert_violations()

    def test_report_lists_a_kept_commit(self):
        self.recovery.report += "\nhalf_lost saved"
        self.assert_violations("recovery.false_report")

    def test_aborted_write_is_stored(self):
        self.add_operation("new", 15, 0, [1], stored_sites=[1]).status = "aborted"
        self.assert_violations("P1.aborted_write_visible")

    def test_child_runs_twice(self):
        self.recovery.entries += [(1, 0, "saved", "child"), (1, 0, "saved", "copy")]
        self.assert_violations("P1.partial_or_repeated_write")

    def test_surviving_home_does_not_resolve_an_outcome(self):
        self.add_operation("new", 15, 1, [0], stored_sites=[]).status = "outcome_unknown"
        self.assert_violations("P2.unresolved_outcome")

    def test_clients_do_not_reconnect(self):
        self.recovery.operations.pop()
        self.assert_violations("recovery.no_service")


class MergedStreamTest(unittest.TestCase):
    def setUp(self):
        changes = [StreamedChange(name, "audit_list", False, (0, name, "")) for name in "abc"]
        self.replay = StreamLog(0, "changes", [0, 1, 2], changes[::-1])
        self.session = CursorSession(0, processed_changes=[each.get_identity() for each in changes])
        self.history = History(
            sharded_sites=[0],
            streams=[StreamLog(0, "changes", [0, 1, 2], changes)],
            replayed_streams=[self.replay],
            cursor_sessions=[self.session],
        )
        self.assert_violations()

    def assert_violations(self, *kinds):
        violations = [*check_sequences(self.history), *check_cursor_delivery(self.history)]
        self.assertEqual([violation.kind for violation in violations], list(kinds))

    def test_replay_changes_a_record(self):
        self.replay.records[0] = replace(self.replay.records[0], row=(0, "c", "other"))
        self.assert_violations("stream.changed_on_replay")

    def test_replay_omits_a_record_only_with_a_gap(self):
        del self.replay.records[-1], self.replay.sequences[-1]
        self.assert_violations("stream.changed_on_replay")
        self.replay.missed_count = 1
        self.assert_violations()

    def test_cursor_skips_a_record(self):
        del self.session.processed_changes[1]
        self.assert_violations("cursor.skipped_record")


if __name__ == "__main__":
    unittest.main()
