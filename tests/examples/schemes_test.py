"""Runs each rule of examples/schemes on a cluster, through the Python client."""

import math
import random
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cluster_test_case import ClusterTestCase

import firmdb

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples/schemes"
SAMPLE_PERIOD = timedelta(microseconds=16_667)
BREAKER_TIME = timedelta(milliseconds=83)
TIMEOUT_SECONDS = 10


class SchemesTest(ClusterTestCase):
    def setUp(self):
        self.client = self.enterContext(firmdb.Client(self.cluster_file))
        self.get_output(self.run_sql("--file", EXAMPLE_DIRECTORY / "schema.sql"))
        self.addCleanup(
            self.client.apply_definitions,
            "DROP PROCEDURE IF EXISTS check_corridor, shed_block, open_breaker, check_breaker;"
            "DROP PROCEDURE IF EXISTS require_check; DROP TABLE IF EXISTS breaker_check;"
            "DROP TABLE bus_frequency, tie_flow, line_setting, breaker, load_relief;",
        )

    def define_example(self, name):
        self.client.apply_definitions((EXAMPLE_DIRECTORY / f"{name}.sql").read_text())

    def get_shed_mw(self, site):
        query = "SELECT shed_mw FROM load_relief WHERE site = $1"
        return self.client.execute_sql(query, [site]).rows[0][0]

    def run_series(self, table, values):
        """Publish `values` in one burst. Return the outcomes by sample index.

        The last sample must fire. A sensor's firings are ordered, so no other follows its outcome.
        """
        start_time = datetime.now(UTC) - len(values) * SAMPLE_PERIOD
        rows = [(0, 1, x, start_time + index * SAMPLE_PERIOD) for index, x in enumerate(values)]
        outcomes = {}
        with self.client.follow_outcomes(0, raise_on_silence=False) as stream:
            self.client.publish_readings(table, rows)
            while len(values) - 1 not in outcomes:
                outcome = stream.read_record(timeout=TIMEOUT_SECONDS)
                self.assertIsNotNone(outcome, outcomes)
                outcomes[(outcome.event_time - start_time) // SAMPLE_PERIOD] = outcome
        return outcomes

    def test_under_frequency(self):
        self.define_example("under_frequency")
        dip = [59.2] * 6
        values = [*dip, 60.0, *dip, math.nan, *dip, 59.2]
        self.assertEqual(list(self.run_series("bus_frequency", values)), [20])
        self.assertEqual(self.get_shed_mw(0), 50)

    def test_rate_of_change(self):
        self.define_example("rate_of_change")
        noise = random.Random(1)
        values = [noise.gauss(60, 0.002) for _ in range(40)]
        # The fit has half of this ramp of 2.2 Hz/s after 7 frames, and less before.
        values += [60 - 2.2 * frame / 60 for frame in range(8)]
        self.assertEqual(list(self.run_series("bus_frequency", values)), [47])
        self.assertEqual(self.get_shed_mw(0), 50)

    def test_inverse_time(self):
        self.define_example("inverse_time")
        self.client.execute_sql("UPDATE line_setting SET time_dial = 0.0105 WHERE site = 0")
        # The window is full after 10 s.
        end_time = datetime.now(UTC) + timedelta(seconds=10)
        while (now := datetime.now(UTC)) < end_time:
            self.client.publish_readings("tie_flow", [(0, 1, 990.0, now - timedelta(seconds=0.5))])
            time.sleep(0.05)
        # Twice the pickup takes 80 * 0.0105 / 3 = 0.28 s, or 16.8 frames.
        outcomes = self.run_series("tie_flow", [2000.0] * 18)
        self.assertEqual({index: x.criticality for index, x in outcomes.items()}, {17: 14})
        self.assertEqual(self.get_shed_mw(0), 50)

    def test_breaker_failure(self):
        self.define_example("breaker_failure")
        with self.client.follow_outcomes(0, raise_on_silence=False) as stream:
            sampled_at = datetime.now(UTC)
            self.client.publish_readings("tie_flow", [(0, 1, 5000.0, sampled_at)])
            records = iter(lambda: stream.read_record(timeout=TIMEOUT_SECONDS), None)
            # An earlier test's firing may still end.
            outcomes = (x for x in records if "breaker" in x.procedure)
            trip = next(outcomes)
            time.sleep(0.15)
            self.assertEqual(self.query_csv("SELECT is_open, is_backup_open FROM breaker"), ["t,f"])
            self.client.publish_readings(
                "tie_flow", [(0, 1, 5000.0, sampled_at + timedelta(milliseconds=150))]
            )
            check = next(outcomes)
        self.assertEqual((trip.procedure, trip.status), ("open_breaker", "committed"))
        self.assertEqual((check.procedure, check.status), ("check_breaker", "committed"))
        self.assertEqual(check.event_time - sampled_at, timedelta(milliseconds=150))
        self.assertGreaterEqual(check.decided_at, check.event_time)
        self.assertEqual(self.query_csv("SELECT is_open, is_backup_open FROM breaker"), ["t,t"])

    def test_hysteresis(self):
        self.define_example("hysteresis")
        values = [1005.0, 995.0] * 10 + [899.0, 1000.0]
        self.assertEqual(list(self.run_series("tie_flow", values)), [0, 21])
        self.assertEqual(self.get_shed_mw(0), 100)

    def test_shadow(self):
        self.define_example("shadow")
        outcome = self.run_series("tie_flow", [900.0, 960.0])[1]
        self.assertEqual((outcome.status, outcome.reason), ("aborted", "shadow"))
        self.assertEqual(outcome.message, "UPDATE load_relief SET shed_mw = 50 WHERE site = 0")
        self.assertEqual(self.get_shed_mw(0), 0)

    def test_angle_difference(self):
        self.define_example("angle_difference")
        self.addCleanup(
            self.client.apply_definitions,
            "DROP TABLE bus_angle; DROP PROCEDURE check_angle;",
        )
        self.addCleanup(self.client.execute_sql, "DELETE FROM firmdb_hold_offs WHERE site = 1")
        late_frame_count = 3
        crossing_frame = 60
        start_time = datetime.now(UTC)

        def make_row(site, frame):
            lead = 0 if site == 1 else 25 if frame < crossing_frame else 35
            return (
                site,
                1,
                math.remainder(3 * frame + lead, 360),
                start_time + frame * SAMPLE_PERIOD,
            )

        frame = 0
        while self.get_shed_mw(1) == 0:
            self.assertLess(frame * SAMPLE_PERIOD.total_seconds(), TIMEOUT_SECONDS)
            due_at = start_time + frame * SAMPLE_PERIOD
            time.sleep(max((due_at - datetime.now(UTC)).total_seconds(), 0))
            rows = [make_row(0, frame), make_row(1, frame - late_frame_count)]
            self.client.queue_readings("bus_angle", rows)
            frame += 1
        self.client.flush_readings()
        trips = self.client.execute_sql(
            "SELECT event_time FROM firmdb_transactions WHERE status = 'committed' "
            "AND procedure_name = 'shed_block' AND event_time >= $1",
            [start_time],
        ).rows
        self.assertEqual(len(trips), 1)
        self.assertGreaterEqual(trips[0][0], start_time + crossing_frame * SAMPLE_PERIOD)

    def test_corridor(self):
        self.define_example("corridor")
        opened_at = None
        end_time = datetime.now(UTC) + timedelta(seconds=TIMEOUT_SECONDS)
        while (now := datetime.now(UTC)) < end_time:
            if opened_at is None and self.get_shed_mw(2) > 0:
                opened_at = now + BREAKER_TIME
                end_time = now + timedelta(seconds=1)
            mw = (2920 if opened_at and now >= opened_at else 3120) / 3
            self.client.publish_readings("tie_flow", [(site, 1, mw, now) for site in range(3)])
            time.sleep(SAMPLE_PERIOD.total_seconds())
        self.assertEqual(self.get_shed_mw(2), 200)
        self.assertEqual(
            self.query_csv("SELECT site, name FROM firmdb_hold_offs"), ["2,north corridor"]
        )
        query = "SELECT count(*) > 0 FROM firmdb_transactions WHERE reason = 'held_off'"
        self.assertEqual(self.query_csv(query), ["t"])
