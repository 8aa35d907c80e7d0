"""Each test adds one defect to a correct history of flows.sql and expects the audit to name it."""

import unittest

from firmdb_audit import check_flows
from firmdb_audit.history import (
    FlowSample,
    History,
    Interval,
    Operation,
    StreamedOutcome,
    StreamLog,
)

CHECKS = (
    check_flows.check_windows,
    check_flows.check_history_reads,
    check_flows.check_steps,
    check_flows.check_episode_firings,
    check_flows.check_retries,
)


class FlowTest(unittest.TestCase):
    def setUp(self):
        # Sample n has the value n and the time n / 10, so only the window of sample 8 is full.
        self.samples = [FlowSample(0, n, n, 1 + n // 8, n / 10, n / 10, True) for n in range(10)]
        self.outcomes = []
        self.window = self.add_outcome("audit_report_window", 0.8, 0, 8, 6.0, 4.0, 8.0, 10.0, 2.5)
        self.steps = [
            self.add_outcome("audit_run_step", event_time, 0, number, depth)
            for event_time, number, depth in ((0, 0, 0), (0.15, 0, 1), (1.05, 0, 2), (1.0, 1, 2))
        ]
        self.step_rows = [(0, step.transaction_id, *step.arguments, None) for step in self.steps]
        # The first write, at sample 3, fixes the feeders 3, 4 and 0.
        self.sheddings = [(0, "a", 0, 1, 3, 3), (0, "b", 0, 1, 0, 5)]
        for episode, number in ((1, 0), (2, 8)):
            self.firing = self.add_outcome("audit_select_feeders", 0, 0, episode, number)
        self.report = self.add_abandonment("1/4")
        self.read = Operation("", "read_flow_history", started_at=0.9, history_range=(0, 0.2, 1.0))
        self.read.result_rows = [(number, number) for number in range(3, 8)]
        self.history = History(
            operations=[self.read],
            flow_samples=self.samples,
            streams=[StreamLog(0, "outcomes", records=self.outcomes)],
            final_rows={"audit_step": self.step_rows, "audit_shedding": self.sheddings},
        )
        self.assert_violations()

    def add_outcome(self, procedure, event_time, *arguments):
        outcome = StreamedOutcome(str(len(self.outcomes)), "committed", procedure=procedure)
        outcome.event_time = outcome.received_at = event_time
        outcome.arguments = arguments
        self.outcomes.append(outcome)
        return outcome

    def add_abandonment(self, key):
        outcome = self.add_outcome("audit_shed", 0, key)
        outcome.status, outcome.reason = "aborted", "retry_abandoned"
        return outcome

    def assert_violations(self, *kinds):
        found = {violation.kind for check in CHECKS for violation in check(self.history)}
        self.assertEqual(found, set(kinds))

    def test_wrong_window_value(self):
        arguments = self.window.arguments
        for index in range(2, len(arguments)):
            for value in (arguments[index] + 0.001, None):
                self.window.arguments = (*arguments[:index], value, *arguments[index + 1 :])
                self.assert_violations("window.wrong_value")

    def test_window_omits_only_an_unconfirmed_sample(self):
        self.window.arguments = (0, 8, 6.0, 4.0, 8.0, 10.0, 2.4)
        self.assert_violations("window.wrong_value")
        self.samples[6] = self.samples[6]._replace(is_accepted=False)
        self.assert_violations()

    def test_window_fires_before_it_is_full(self):
        self.add_outcome("audit_report_window", 0.4, 0, 4, 2.0, 0.0, 4.0, 10.0, 0.6)
        self.assert_violations("window.wrong_value")

    def test_window_fires_twice(self):
        self.add_outcome("audit_report_window", 0.8, *self.window.arguments)
        self.assert_violations("P4.wrong_firing_count")

    def test_window_does_not_fire(self):
        self.outcomes.remove(self.window)
        self.assert_violations("window.missing_firing")

    def test_history_omits_sample(self):
        rows = self.read.result_rows
        for self.read.result_rows in (rows[1:], rows[:2] + rows[3:], rows[:1]):
            self.assert_violations("history.omitted_sample")

    def test_history_has_wrong_rows(self):
        rows = self.read.result_rows
        for self.read.result_rows in ([(2, 2), *rows], rows[::-1], [*rows, (8, 0)], rows * 2):
            self.assert_violations("history.wrong_rows")

    def test_step_runs_twice(self):
        self.step_rows.append((0, "copy", 0, 0, 1, None))
        self.assert_violations("step.repeated")

    def test_step_runs_without_parent(self):
        del self.step_rows[0]
        self.steps[0].status = "aborted"
        self.assert_violations("P4.child_without_parent")

    def test_step_outcome_contradicts_table(self):
        self.steps[2].status = "aborted"
        self.assert_violations("P4.wrong_outcome")

    def test_step_of_parent_is_lost(self):
        del self.step_rows[2]
        self.outcomes.remove(self.steps[2])
        self.assert_violations("step.missing_outcome")

    def test_step_of_rule_is_lost(self):
        del self.step_rows[3]
        self.outcomes.remove(self.steps[3])
        self.assert_violations("step.missing_outcome")

    def test_step_runs_early(self):
        self.steps[2].received_at = 1.0
        self.assert_violations("step.early")

    def test_delays_do_not_add_up(self):
        self.steps[2].event_time += 0.001
        self.assert_violations("step.wrong_event_time")

    def test_episode_does_not_fire(self):
        self.outcomes.remove(self.firing)
        self.assert_violations("retry.missing_firing")

    def test_key_writes_twice(self):
        self.sheddings.append((0, "c", 0, 1, 3, 6))
        self.assert_violations("retry.repeated_key")

    def test_retry_adds_key(self):
        self.sheddings.append((0, "c", 0, 1, 1, 6))
        self.assert_violations("retry.key_not_fixed")

    def test_retry_adds_key_at_a_site_whose_stream_has_a_gap(self):
        self.history.streams[0].missed_count = 1
        self.outcomes.remove(self.report)
        self.assert_violations()
        self.sheddings.append((0, "c", 0, 1, 1, 6))
        self.assert_violations("retry.key_not_fixed")

    def test_earlier_firing_fixes_the_keys_only_after_a_fault(self):
        self.sheddings[:] = [(0, "a", 0, 1, 2, 2), (0, "b", 0, 1, 0, 5)]
        self.add_abandonment("1/1")
        self.assert_violations("retry.key_not_fixed")
        self.history.faults.append(Interval(0, 0.1))
        self.assert_violations()

    def test_written_key_is_reported(self):
        self.add_abandonment("1/3")
        self.assert_violations("retry.wrong_abandonment")

    def test_failed_key_is_reported_twice(self):
        self.add_abandonment("1/4")
        self.assert_violations("retry.wrong_abandonment")

    def test_failed_key_is_not_reported(self):
        self.outcomes.remove(self.report)
        self.assert_violations("retry.unreported_failure")


if __name__ == "__main__":
    unittest.main()
