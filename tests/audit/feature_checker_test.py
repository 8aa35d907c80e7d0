"""Each test corrupts a correct history of the feature workers and expects one kind of violation."""

import unittest
from datetime import UTC, datetime

from firmdb_audit.history import (
    AddedColumn,
    ArmingWindow,
    CursorSession,
    Firing,
    History,
    Interval,
    Operation,
    Sample,
    Silence,
    StreamedChange,
    StreamedOutcome,
    StreamLog,
)
from firmdb_audit.report import find_timing_findings, find_violations

SAMPLE_PERIOD = 0.06
LEVELS = (0, 2, 2, 2, 1, 2, 0, 0, 0, 0, 0, 2)
FIRING_SAMPLES = {
    "pickup": (3,),
    "previous": (1, 4, 5, 6, 11),
    "hysteresis": (1, 11),
    "shadow": (1, 5, 11),
    "hold_off": (1, 5, 11),
    "arming": (1, 2, 3),
}


class FeatureTestCase(unittest.TestCase):
    def setUp(self):
        self.history = History()
        self.outcomes, self.actions, self.events = [], [], []
        accounts = [(0, 0, 50), (1, 0, 50)]
        self.read = Operation("r", "read_reachable_balances", balances=accounts[:1])
        self.read.skipped_sites = [1]
        self.history.operations = [Operation("a", "update", appended_ids=[1]), self.read]
        self.history.final_rows = {
            "audit_list": [(0, 1, "a")],
            "audit_account": accounts,
            "audit_action": self.actions,
            "firmdb_events": self.events,
            "firmdb_rules": [(0, False), (1, False)],
        }
        self.history.streams = [
            StreamLog(0, "outcomes", records=self.outcomes),
            StreamLog(2, "changes", list(range(5))),
        ]
        self.history.samples = [
            Sample(0, number, level, number * SAMPLE_PERIOD, number * SAMPLE_PERIOD + 0.001, True)
            for number, level in enumerate(LEVELS)
        ]
        for scheme, numbers in FIRING_SAMPLES.items():
            for number in numbers:
                reason = "held_off" if (scheme, number) == ("hold_off", 5) else ""
                self.add_firing(scheme, number, "shadow" if scheme == "shadow" else reason)
        self.history.arming_windows = [
            ArmingWindow(0, True, 0, 0.2),
            ArmingWindow(0, False, 0.2, 1),
        ]
        self.history.added_columns = [AddedColumn("added", "committed", "committed", [2])]
        self.history.shortened_reads = [
            Operation("", "shortened_read", commit_sent_at=0.5, status="aborted", sample_times=[0])
        ]
        self.history.cursor_sessions = [
            CursorSession(2, [0, 1, 2], 1, True),
            CursorSession(2, [2, 3]),
        ]
        self.assert_violations()

    def add_firing(self, scheme, number, reason=""):
        outcome = StreamedOutcome(f"{scheme}{number}", "aborted" if reason else "committed")
        outcome.firing = Firing(0, scheme, number, number - 1 if scheme == "previous" else None)
        outcome.procedure, outcome.criticality, outcome.reason = "audit_act", 15, reason
        self.outcomes.append(outcome)
        self.events.append((0, outcome.transaction_id, outcome.status))
        if not reason:
            commit_index = max((row[4] for row in self.actions), default=0) + 1
            self.actions.append((0, outcome.transaction_id, scheme, number, commit_index))
        return outcome

    def remove_firing(self, scheme, number):
        self.outcomes[:] = [item for item in self.outcomes if item.firing[1:3] != (scheme, number)]
        for rows in (self.actions, self.events):
            rows[:] = [row for row in rows if row[1] != f"{scheme}{number}"]

    def replace_firing(self, scheme, number, reason=""):
        """The new firing commits after all others, unless it has a `reason`."""
        self.remove_firing(scheme, number)
        return self.add_firing(scheme, number, reason)

    def assert_violations(self, *kinds):
        self.assertEqual({item.kind for item in find_violations(self.history)}, set(kinds))


class SchemeTest(FeatureTestCase):
    def test_firing_before_pickup_delay(self):
        self.remove_firing("pickup", 3)
        self.add_firing("pickup", 2)
        self.assert_violations("rule.wrong_pickup_firing")

    def test_no_firing_after_pickup_delay(self):
        self.remove_firing("pickup", 3)
        self.assert_violations("rule.wrong_pickup_firing")

    def test_unconfirmed_sample_may_not_start_pickup_delay(self):
        self.history.samples[1] = self.history.samples[1]._replace(is_accepted=False)
        self.assert_violations()
        self.remove_firing("pickup", 3)
        self.assert_violations()

    def test_old_is_not_the_previous_sample(self):
        self.replace_firing("previous", 11).firing = Firing(0, "previous", 11, 9)
        self.assert_violations("rule.wrong_previous_firing")

    def test_episode_ends_within_hysteresis_band(self):
        self.add_firing("hysteresis", 5, "conflict")
        self.assert_violations("rule.wrong_hysteresis_firing")

    def test_only_an_interrupted_firing_is_repeated_and_it_must_be(self):
        outcome = self.replace_firing("hysteresis", 1, "stale_reading")
        outcome.message = "a reading that caused it has expired with a restart of a site"
        outcome.event_time, outcome.received_at = -7, -6
        self.history.faults = [Interval(-7, -6, restarted_sites=[0])]
        self.assert_violations("rule.wrong_hysteresis_firing")
        self.add_firing("hysteresis", 2, "conflict")
        self.assert_violations()
        outcome.message = ""
        self.assert_violations("rule.wrong_hysteresis_firing")

    def test_samples_before_the_restart_do_not_repeat_its_interrupted_firing(self):
        outcome = self.replace_firing("hysteresis", 1, "stale_reading")
        outcome.message = "a reading that caused it has expired with a restart of a site"
        outcome.received_at = 10
        self.history.faults = [Interval(9, 10, restarted_sites=[0])]
        self.assert_violations()

    def skip_firing(self, scheme, number):
        outcome = StreamedOutcome("skip", "refused", skipped_rules=(f"audit_{scheme}",))
        outcome.event_time = self.history.samples[number].sampled_at
        self.outcomes.append(outcome)

    def test_skipped_once_rule_stays_due(self):
        self.remove_firing("shadow", 1)
        self.add_firing("shadow", 3, "shadow")
        self.assert_violations("rule.wrong_shadow_firing")
        self.skip_firing("shadow", 1)
        self.assert_violations()
        self.outcomes[:] = [item for item in self.outcomes if item.transaction_id != "shadow5"]
        self.events[:] = [row for row in self.events if row[1] != "shadow5"]
        self.assert_violations("rule.wrong_shadow_firing")

    def test_skip_covers_only_consecutive_samples_of_an_armed_rule(self):
        for number in (1, 2):
            self.remove_firing("arming", number)
        self.skip_firing("arming", 2)
        self.assert_violations("rule.wrong_armed_firing")
        self.outcomes.pop()
        self.skip_firing("arming", 1)
        self.assert_violations()

    def test_shadow_rule_does_not_fire(self):
        self.remove_firing("shadow", 5)
        self.assert_violations("rule.wrong_shadow_firing")

    def test_shadow_rule_writes(self):
        self.replace_firing("shadow", 5)
        self.assert_violations("rule.shadow_effect")

    def test_committed_action_has_no_row(self):
        self.actions.pop()
        self.assert_violations("P4.wrong_outcome")

    def test_write_during_hold_off_despite_clock_step(self):
        self.replace_firing("hold_off", 5)
        self.replace_firing("hold_off", 11, "held_off")
        for step in (1, 8 * 3600):
            self.history.faults = [Interval(0, 1, "step_site_clocks(1)", [1], clock_step=step)]
            self.assert_violations("rule.write_during_hold_off")

    def test_aborted_action_starts_hold_off(self):
        self.replace_firing("hold_off", 1, "conflict")
        self.replace_firing("hold_off", 11, "conflict")
        self.assert_violations("rule.held_off_without_write")

    def test_overtaking_firing_must_report_it(self):
        overtaking = self.replace_firing("arming", 3)
        self.replace_firing("arming", 2)
        self.assert_violations("rule.unordered_firings")
        overtaking.message = "started while an earlier firing of its sensor was unreachable"
        self.assert_violations()

    def test_disarmed_rule_fires(self):
        self.add_firing("arming", 5)
        self.assert_violations("rule.fired_while_disarmed")

    def test_armed_rule_does_not_fire(self):
        self.remove_firing("arming", 2)
        self.assert_violations("rule.wrong_armed_firing")

    def test_arming_does_not_converge(self):
        self.history.final_rows["firmdb_rules"][1] = (1, True)
        self.assert_violations("rule.arming_diverged")


class ExpiryTest(FeatureTestCase):
    def setUp(self):
        super().setUp()
        silence = Silence(0, 1, 5.0)
        self.history.final_silences = [silence]
        self.outcomes.append(StreamedOutcome("once", "committed", silence=silence))
        self.writes = [(0, "write", 1, datetime.fromtimestamp(5, UTC))]
        self.history.final_rows["audit_silence"] = self.writes
        self.assert_violations()

    def test_once_rule_without_writes_fires_again(self):
        self.outcomes.append(StreamedOutcome("again", "committed", silence=Silence(0, 1, 5.0)))
        self.assert_violations("rule.repeated_expiry")

    def test_rule_writes_twice(self):
        self.writes.append((0, "again", *self.writes[0][2:]))
        self.assert_violations("rule.repeated_expiry")

    def test_once_rule_does_not_fire_after_the_last_sample(self):
        self.outcomes[-1].silence = Silence(0, 1, 4.0)
        self.assert_violations("rule.missing_expiry")

    def test_rule_does_not_write(self):
        self.writes.clear()
        self.assert_violations("rule.missing_expiry")


class AddedColumnTest(FeatureTestCase):
    """A column is added at 1 s. The changes are of one row, in which it keeps its default of 1."""

    def setUp(self):
        super().setUp()
        self.history.added_columns[0].adopted_at = 1
        self.live = [self.create_change("pickup3", 1), self.create_change("arming1", 2, 1)]
        self.replayed = [self.create_change("pickup3", 1, 1), self.create_change("arming1", 2, 1)]
        self.history.streams.insert(0, StreamLog(0, "changes", [0, 1], self.live))
        self.history.replayed_streams = [StreamLog(0, "changes", [0, 1], self.replayed)]
        self.history.final_rows["audit_counter"] = [self.live[1].row]
        self.history.final_rows["audit_list"] = [(2, 1, "a")]
        self.history.streams[2].missed_count = 1
        self.history.final_rows["audit_account"][0] = self.read.balances[0] = (2, 0, 50)
        self.assert_violations()

    def create_change(self, transaction_id, *values):
        return StreamedChange(transaction_id, "audit_counter", False, (0, "pickup", *values))

    def test_replay_omits_the_column(self):
        self.replayed[1] = self.create_change("arming1", 2)
        self.assert_violations("stream.changed_on_replay")

    def test_change_of_a_later_firing_omits_the_column(self):
        self.outcomes[0].event_time = 1.1
        self.assert_violations("alter.change_omits_column")

    def test_change_has_the_default_after_the_column_was_set(self):
        self.live[0] = self.replayed[0] = self.create_change("pickup3", 1, 2)
        self.assert_violations("alter.change_omits_column")

    def test_last_change_differs_from_the_table(self):
        self.history.final_rows["audit_counter"] = [(0, "pickup", 2, 2)]
        self.assert_violations("stream.differs_from_table")


class FeatureTest(FeatureTestCase):
    def test_query_returns_rows_of_skipped_site(self):
        self.read.balances.append((1, 0, 50))
        self.assert_violations("skip.wrong_rows")

    def test_query_skips_site_silently(self):
        self.read.skipped_sites = []
        self.assert_violations("skip.wrong_rows", "P3.wrong_sum")

    def test_query_skips_its_home(self):
        self.read.home_site = 1
        self.assert_violations("skip.home_skipped")

    def test_added_column_loses_its_value(self):
        for values in ([], [1], [1, 2], [None]):
            self.history.added_columns[0].final_values = values
            self.assert_violations("alter.wrong_column_values")

    def test_failed_alter_table_takes_effect(self):
        self.history.added_columns = [AddedColumn("added", "aborted", "aborted", [1])]
        self.assert_violations("alter.wrong_column_values")

    def test_commit_ignores_shortened_validity(self):
        self.history.shortened_reads[0].status = "committed"
        self.assert_violations("alter.old_validity_used")

    def test_event_is_lost(self):
        self.events.pop()
        self.assert_violations("event.missing")

    def test_event_is_repeated(self):
        self.events.append(self.events[0])
        self.assert_violations("event.repeated")

    def test_event_has_wrong_status(self):
        self.events[0] = (*self.events[0][:2], "aborted")
        self.assert_violations("event.contradicts_stream")

    def test_event_has_no_outcome(self):
        self.events.append((0, "unknown", "committed"))
        self.assert_violations("event.contradicts_stream")

    def test_cursor_loses_confirmed_acknowledgement(self):
        self.history.cursor_sessions[1].sequences = [1, 2, 3]
        self.assert_violations("cursor.moved_back")
        self.history.cursor_sessions[0].is_confirmed = False
        self.assert_violations()

    def test_cursor_skips_unacknowledged_record(self):
        for sequences in ([3], [2, 4]):
            self.history.cursor_sessions[1].sequences = sequences
            self.assert_violations("cursor.skipped_record")

    def test_no_commit_after_clock_correction(self):
        self.history.operations.append(Operation("", "probe_recovery", status="refused"))
        kinds = [finding.kind for finding in find_timing_findings(self.history)]
        self.assertEqual(kinds, ["clock.no_recovery"])


if __name__ == "__main__":
    unittest.main()
