"""Each test adds one defect to a correct history and expects the audit to name it."""

import copy
import io
import unittest
from contextlib import redirect_stdout
from dataclasses import replace

from firmdb_audit.history import (
    Burst,
    History,
    Interval,
    Operation,
    OverdueLock,
    StormSecond,
    StreamedChange,
    StreamedOutcome,
    StreamLog,
)
from firmdb_audit.report import find_timing_findings, find_violations, report_history

EPISODE = "0/0/1"


def create_receipts(transaction_id, token):
    return [(site, f"{transaction_id} {token}", token) for site in (0, 1)]


def create_correct_history():
    history = History(acknowledged_episodes=[EPISODE])
    history.operations = [
        Operation("a", "update", "first", appended_ids=[1, 2], list_reads=[(1, []), (3, [])]),
        Operation("b", "update", "second", appended_ids=[3], list_reads=[(1, ["a"])]),
        Operation("c", "scan", "third", list_reads=[(1, ["a"]), (2, ["a"])]),
        Operation("t", "transfer", balance_changes=[(0, 0, -10), (1, 1, 10)]),
    ]
    outcomes = [StreamedOutcome("parent", "committed", None, f"{EPISODE}:parent")]
    for role in ("primary", "remote", "fallback", "contingency", "failing"):
        status = "aborted" if role in ("contingency", "failing") else "committed"
        outcomes.append(StreamedOutcome(role, status, "parent", f"{EPISODE}:{role}"))
    receipts = create_receipts("t", "t") + create_receipts("parent", f"{EPISODE}:deferred")
    for outcome in outcomes[:4]:
        receipts += create_receipts(outcome.transaction_id, outcome.token)
    history.final_rows = {
        "audit_list": [(0, 1, "a"), (1, 2, "a"), (0, 3, "b")],
        "audit_account": [(0, 0, 40), (1, 1, 60)],
        "audit_receipt": receipts,
    }
    changes = [
        StreamedChange("id", table, False, row)
        for table, rows in history.final_rows.items()
        for row in rows
    ]
    for kind, records in (("outcomes", outcomes), ("changes", changes)):
        history.streams.append(StreamLog(0, kind, list(range(len(records))), records))
    history.replayed_streams = copy.deepcopy(history.streams)
    return history


class SafetyTest(unittest.TestCase):
    def setUp(self):
        self.history = create_correct_history()
        self.assertEqual(find_violations(self.history), [])
        self.first_writer, self.second_writer, self.reader, _ = self.history.operations
        self.lists, self.accounts, self.receipts = self.history.final_rows.values()
        self.outcomes, self.changes = self.history.streams

    def assert_violation(self, kind):
        self.assertIn(kind, [violation.kind for violation in find_violations(self.history)])

    def remove_receipts(self, role):
        self.receipts[:] = [row for row in self.receipts if row[2] != f"{EPISODE}:{role}"]

    def append_record(self, stream, record):
        stream.sequences.append(len(stream.sequences))
        stream.records.append(record)

    def test_commit_at_one_site_only(self):
        del self.lists[1]
        self.assert_violation("P1.partial_or_repeated_write")

    def test_write_applied_twice(self):
        self.lists[2] = (0, 3, "b b")
        self.assert_violation("P1.partial_or_repeated_write")

    def test_transfer_with_one_receipt(self):
        del self.receipts[0]
        self.assert_violation("P1.partial_or_repeated_write")

    def test_partial_ddl_script(self):
        self.history.operations.append(Operation("ddl", "define_tables"))
        self.history.final_definitions["ddl"] = [True, False]
        self.assert_violation("P1.partial_or_repeated_write")

    def test_lost_commit(self):
        del self.lists[2]
        self.assert_violation("P1.lost_commit")

    def test_get_outcome_denies_a_commit(self):
        self.second_writer.status, self.second_writer.resolution = "outcome_unknown", "aborted"
        self.assert_violation("P1.aborted_write_visible")

    def test_transfer_applied_twice(self):
        self.accounts[:] = [(0, 0, 30), (1, 1, 70)]
        self.assert_violation("P1.wrong_balance")

    def test_unresolved_outcome(self):
        self.second_writer.status = "outcome_unknown"
        self.assert_violation("P2.unresolved_outcome")

    def test_commit_requested_after_deadline(self):
        self.first_writer.commit_sent_at = 1.05
        self.assert_violation("P2.commit_after_deadline")

    def test_lock_after_repair(self):
        self.history.final_rows["firmdb_locks"] = [(0, 0, "id")]
        self.assert_violation("P2.lock_never_released")

    def test_write_skew(self):
        self.second_writer.list_reads = [(1, [])]
        self.assert_violation("P3.dependency_cycle")

    def test_scan_sees_one_of_two_inserts(self):
        self.reader.list_reads[1] = (2, [])
        self.assert_violation("P3.dependency_cycle")

    def test_client_misses_its_own_commit(self):
        self.reader.client, self.reader.list_reads = "first", [(1, [])]
        self.assert_violation("P3.dependency_cycle")

    def test_uncommitted_read(self):
        self.reader.list_reads[0] = (1, ["a", "aborted"])
        self.assert_violation("P3.uncommitted_read")

    def test_sum_sees_half_a_transfer(self):
        self.reader.balances = [(0, 0, 40), (1, 1, 50)]
        self.assert_violation("P3.wrong_sum")

    def test_negative_account(self):
        self.reader.balances = [(0, 0, -1), (1, 1, 101)]
        self.assert_violation("P3.guard_broken")

    def test_stale_reading(self):
        self.reader.sensor_count, self.reader.sample_times = 1, [-0.45]
        self.assert_violation("P3.stale_reading")

    def test_omitted_reading(self):
        self.reader.sensor_count = 1
        self.assert_violation("P3.omitted_reading")

    def test_child_commits_twice(self):
        self.receipts += create_receipts("retry", f"{EPISODE}:primary")
        self.assert_violation("P4.partial_or_repeated_child")

    def test_child_without_parent(self):
        self.remove_receipts("parent")
        self.assert_violation("P4.child_without_parent")

    def test_parent_without_deferred_child(self):
        self.remove_receipts("deferred")
        self.assert_violation("P4.parent_without_deferred_child")

    def test_contingency_with_primary(self):
        self.receipts += create_receipts("other", f"{EPISODE}:contingency")
        self.assert_violation("P4.contingency_with_primary")

    def test_committed_child_without_effect(self):
        self.remove_receipts("remote")
        self.assert_violation("P4.wrong_outcome")

    def test_aborted_child_with_effect(self):
        self.outcomes.records[1].status = "aborted"
        self.assert_violation("P4.wrong_outcome")

    def test_episode_without_firing(self):
        self.history.acknowledged_episodes.append("0/0/2")
        self.assert_violation("P4.wrong_firing_count")

    def test_only_a_forward_step_that_can_expire_the_event_excuses_an_ignored_burst(self):
        self.history.acknowledged_episodes.append("0/0/2")
        burst = Burst(0, "0/0/2", 500, 0, 2000, 9.9, started_at=10, ended_at=10.1)
        step = Interval(9, 12, "", [0], clock_step=1, clock_stepped_at=9.5, clock_corrected_at=11)
        for is_excused, step_fields, burst_fields in (
            (True, {}, {}),
            (False, {"clock_step": -1}, {}),
            (False, {"clock_step": 0.05}, {}),
            (False, {"isolated_sites": [1]}, {}),
            (False, {"clock_stepped_at": 10.1}, {}),
            (True, {"clock_corrected_at": 9.95}, {}),
            (False, {"clock_corrected_at": 9.85}, {}),
            (False, {"clock_corrected_at": 9.7}, {"previous_sample_at": 9}),
            (True, {}, {"accepted_count": 500, "ignored_count": 1500}),
            (True, {}, {"accepted_count": 1499, "ignored_count": 501}),
            (False, {}, {"accepted_count": 1999, "ignored_count": 1}),
        ):
            with self.subTest(step=step_fields, burst=burst_fields):
                self.history.faults = [replace(step, **step_fields)]
                self.history.ignored_bursts = [burst._replace(**burst_fields)]
                expected = [] if is_excused else ["P4.wrong_firing_count"]
                self.assertEqual([each.kind for each in find_violations(self.history)], expected)
        self.history.faults, self.history.ignored_bursts = [step], []
        self.assert_violation("P4.wrong_firing_count")

    def test_episode_fires_twice(self):
        self.append_record(
            self.outcomes, StreamedOutcome("x", "aborted", None, f"{EPISODE}:parent")
        )
        self.assert_violation("P4.wrong_firing_count")

    def test_only_a_later_firing_replaces_an_interrupted_one(self):
        outcome = StreamedOutcome("x", "aborted", None, f"{EPISODE}:parent")
        outcome.message = "a reading that caused it has expired with a restart of a site"
        self.append_record(self.outcomes, outcome)
        self.assert_violation("P4.wrong_firing_count")
        self.outcomes.records.insert(0, self.outcomes.records.pop())
        kinds = [violation.kind for violation in find_violations(self.history)]
        self.assertNotIn("P4.wrong_firing_count", kinds)

    def test_child_without_outcome(self):
        del self.outcomes.records[-1], self.outcomes.sequences[-1]
        self.assert_violation("P4.missing_outcome")

    def test_repeated_sequence(self):
        self.changes.sequences[1] = 0
        self.assert_violation("stream.out_of_order")

    def test_unreported_gap(self):
        self.changes.sequences[-1] += 1
        self.assert_violation("stream.unreported_gap")

    def test_stream_changes_after_power_loss(self):
        self.history.replayed_streams[0].records.reverse()
        self.assert_violation("stream.changed_on_replay")

    def test_repeated_records(self):
        for stream in self.history.streams:
            self.append_record(stream, stream.records[-1])
        self.assert_violation("stream.repeated_outcome")
        self.assert_violation("stream.repeated_change")

    def test_stream_contradicts_answer(self):
        self.first_writer.transaction_id = "failing"
        self.assert_violation("stream.contradicts_answer")

    def test_row_without_change(self):
        self.changes.records[0].is_delete = True
        self.assert_violation("stream.differs_from_table")

    def test_node_crash(self):
        self.history.failures.append("node 0.1 was killed by signal 6")
        self.assert_violation("node.crash")

    def test_upgrade_continues_each_stream(self):
        self.history.add_records(History(streams=[StreamLog(0, "outcomes", [7], [None], 1)]))
        self.assertEqual(len(self.history.streams), 2)
        self.assertEqual((self.outcomes.get_end_sequence(), self.outcomes.missed_count), (8, 1))

    def test_empty_history_does_not_pass(self):
        self.history = History()
        self.assert_violation("audit.no_progress")


class InterruptionTest(unittest.TestCase):
    """A firing of site 0 aborts at 10.2 s with the restart message, and its rule fires again."""

    def setUp(self):
        self.history = create_correct_history()
        outcome = StreamedOutcome("x", "aborted", None, f"{EPISODE}:parent")
        outcome.message = "a reading that caused it has expired with a restart of a site"
        outcome.event_time, outcome.received_at = 10, 10.2
        stream = self.history.streams[0]
        stream.records.insert(0, outcome)
        stream.sequences.append(len(stream.sequences))
        self.history.replayed_streams = []

    def list_kinds(self, *faults):
        self.history.faults = list(faults)
        findings = find_violations(self.history) + find_timing_findings(self.history)
        return [finding.kind for finding in findings]

    def create_restart(self, start, end, site, description=""):
        return Interval(
            start, end, description, restarted_sites=[site], partly_restarted_sites=[site]
        )

    def test_needs_a_restart_of_its_site_while_it_is_open(self):
        self.assertEqual(self.list_kinds(self.create_restart(10.1, 11, 0)), [])
        for faults in (
            [],
            [Interval(10.1, 11, "pause_site(0)", [0])],
            [self.create_restart(10.1, 11, 1)],
            [self.create_restart(9, 10, 0)],
            [self.create_restart(10.2, 11, 0)],
        ):
            self.assertIn("P4.interruption_without_restart", self.list_kinds(*faults))

    def test_is_a_timing_finding_after_the_restart_of_a_minority(self):
        fault = Interval(10.1, 11, partly_restarted_sites=[0])
        self.assertEqual(self.list_kinds(fault), ["P4.interruption_at_failover"])

    def test_is_a_timing_finding_after_a_step_that_a_running_replica_may_have_missed(self):
        step = Interval(1, 2, "", [0], clock_step=1, clock_stepped_at=1)
        self.assertEqual(self.list_kinds(step), ["P4.interruption_at_failover"])
        kinds = self.list_kinds(step, self.create_restart(3, 4, 0, "kill_cluster(0)"))
        self.assertIn("P4.interruption_without_restart", kinds)


class TimingTest(unittest.TestCase):
    def assert_findings(self, history, *kinds):
        self.assertEqual(tuple(each.kind for each in find_timing_findings(history)), kinds)

    def test_late_answer(self):
        history = History([Operation("a", "scan", ended_at=1.019)])
        self.assert_findings(history)
        history.operations[0].ended_at = 1.021
        self.assert_findings(history, "P2.late_answer")

    def test_outcome_unknown_needs_an_isolated_home_site(self):
        operation = Operation("a", "scan", "client", ended_at=1.017, status="outcome_unknown")
        history = History([operation], faults=[Interval(0.5, 2, "pause_site(1)", [1])])
        self.assert_findings(history, "P2.unknown_with_quorum")
        operation.home_site = 1
        self.assert_findings(history)

    def test_stalls_are_reported_and_excuse_nothing(self):
        history = create_correct_history()
        with redirect_stdout(io.StringIO()) as output:
            self.assertTrue(report_history(history, is_safety_only=False))
            history.overdue_locks = [OverdueLock(0, "a", 1, 1.03)]
            history.client_stalls = [Interval(0, 2)]
            history.server_stalls = [Interval(1, 1.02)]
            history.disk_stalls = [Interval(1, 1.01)]
            self.assertFalse(report_history(history, is_safety_only=False))
        self.assertIn("CPU stall 20.0 ms, disk stall 10.0 ms", output.getvalue())

    def test_storm_must_be_strong_in_three_quarters_of_its_seconds(self):
        strong = StormSecond(200, 30, 0, 50)
        for weak in (
            replace(strong, reading_count=120),
            replace(strong, failed_check_count=20),
            replace(strong, committed_action_count=30),
        ):
            self.assert_findings(History(storm_seconds=[strong] * 3 + [weak]))
            self.assert_findings(History(storm_seconds=[strong] * 2 + [weak]), "audit.weak_storm")

    def test_storm_must_reach_its_planned_rates(self):
        history = History(storm_seconds=[StormSecond(200, 30, 0, 50)])
        for rates in ((334, 50), (200, 84)):
            self.assert_findings(replace(history, planned_storm_rates=rates), "audit.weak_storm")
        self.assert_findings(replace(history, planned_storm_rates=(333, 83)))

    def test_storm_may_pause_only_while_the_whole_cluster_is_down(self):
        seconds = [StormSecond(200, 30, 0, 50), StormSecond(ended_at=5)]
        history = History(storm_seconds=seconds, faults=[Interval(4, 5, "kill_cluster(0)")])
        self.assert_findings(history)
        history.faults[0].description = "kill_site(0)"
        self.assert_findings(history, "audit.weak_storm")

    def test_late_release(self):
        locks = [OverdueLock(0, "a", 1, 1.01), OverdueLock(0, "b", 1, 1.03)]
        self.assert_findings(History(overdue_locks=locks), "P2.late_release")

    def test_upgrade_is_timed_only_in_the_new_build(self):
        history = History(overdue_locks=[OverdueLock(0, "a", 1, 1.03)], upgraded_at=2)
        self.assert_findings(history)
        history.overdue_locks.append(OverdueLock(0, "b", 3, 3.03))
        self.assert_findings(history, "P2.late_release")

    def create_overload(self, *commit_counts):
        """Each criticality has 100 transactions."""
        return History(
            [
                Operation("", "consume_cpu", criticality=level, status=status)
                for level, count in enumerate(commit_counts)
                for status in ["committed"] * count + ["refused"] * (100 - count)
            ]
        )

    def test_critical_work_is_shed_first(self):
        self.assert_findings(self.create_overload(10, 90, 100))
        self.assert_findings(self.create_overload(100, 0), "P5.wrong_shedding_order")
        self.assert_findings(self.create_overload(98, 90, 82), "P5.wrong_shedding_order")

    def test_overload_must_shed_some_work_and_commit_some(self):
        self.assert_findings(self.create_overload(0, 0, 0), "audit.unchecked_shedding")
        self.assert_findings(self.create_overload(100, 100, 100), "audit.unchecked_shedding")
