"""Tests that the timelines, warnings and counts say what happened."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from typing import Any

from cluster_test_case import EXECUTABLE, TIMEOUT_SECONDS, run_program
from dashboard_test_case import DashboardTestCase

import firmdb


class TimelineTest(DashboardTestCase):
    def fetch_timeline(self, transaction_id: str) -> Any:
        status, body = self.send_request(f"/api/timeline/{transaction_id}")
        self.assertEqual(status, 200, body)
        return json.loads(body)

    def test_critical_action_outranks_any_number_of_later_ones(self) -> None:
        self.execute_sql("""
            CREATE RULE critical AS ON UPDATE TO flow WHERE NEW.mw = 15
            DO ALSO SELECT trigger_transaction(add_load(0, 1, 1),
                criticality => 15, deadline => '20s')""")
        with (
            firmdb.Client(self.cluster_file) as client,
            client.follow_outcomes(raise_on_silence=False) as outcomes,
        ):
            client.publish_readings("flow", [(0, 0, 15.0, datetime.now(UTC))])
            expected_id = outcomes.read_record(TIMEOUT_SECONDS).transaction_id
            client.publish_readings(
                "flow", [(0, line, 1000.0, datetime.now(UTC)) for line in range(1, 201)]
            )
            for _ in range(200):
                outcomes.read_record(TIMEOUT_SECONDS)
        self.wait_for_text(expected_id, lambda: self.send_request("/api/timeline/recent")[1])

    def test_failed_criticality_expression_is_named(self) -> None:
        self.execute_sql("""
            CREATE RULE divided AS ON UPDATE TO flow WHERE NEW.mw = 7
            DO ALSO SELECT trigger_transaction(add_load(1, 1, 1),
                criticality => 1 / NEW.line, deadline => '20s')""")
        with (
            firmdb.Client(self.cluster_file, site=1) as client,
            client.follow_outcomes(raise_on_silence=False) as outcomes,
        ):
            client.publish_readings("flow", [(1, 0, 7.0, datetime.now(UTC))])
            transaction_id = outcomes.read_record(TIMEOUT_SECONDS).transaction_id
        explanation = self.fetch_timeline(transaction_id)["explanation"]
        self.assertIn("8: the default, because the rule's expression raised an error", explanation)
        self.assertIn("division by zero", explanation)

    def test_open_transaction_is_in_progress(self) -> None:
        with (
            firmdb.Client(self.cluster_file, site=2) as client,
            client.begin_transaction(timeout=50) as transaction,
        ):
            transaction.execute_sql("INSERT INTO feeder VALUES (2, 1, 1, '')")
            timeline = self.fetch_timeline(transaction.transaction_id)
        self.assertEqual(timeline["transactions"][0]["status"], "in_progress")
        self.assertRegex(timeline["explanation"], "outcome +in_progress")

    def test_lookups_at_a_paused_site_do_not_block_others(self) -> None:
        transaction_ids = []
        for site in (0, 2):
            with firmdb.Client(self.cluster_file, site=site) as client:
                result = client.execute_sql(
                    "INSERT INTO feeder VALUES ($1, 9, 1, '')", [site], timeout=20
                )
                transaction_ids.append(result.transaction_id)
        with self.pause_sites("2"), ThreadPoolExecutor(8) as pool:
            lookups = [
                pool.submit(self.send_request, f"/api/timeline/{transaction_ids[1]}")
                for _ in range(8)
            ]
            self.wait_for_text(
                "committed", lambda: self.send_request(f"/api/timeline/{transaction_ids[0]}")[1]
            )
            for lookup in lookups:
                self.assertIn("site 2", lookup.result()[1])


class IdleClusterTest(DashboardTestCase):
    def test_dashboard_runs_no_transaction(self) -> None:
        time.sleep(5)
        self.wait_for_text(
            'firmdb_node_up{site="0",replica="0"} 1', lambda: self.send_request("/metrics")[1]
        )
        lines = self.send_request("/metrics")[1].splitlines()
        counts = {
            line.split()[-1] for line in lines if line.startswith("firmdb_transactions_total{")
        }
        self.assertEqual(counts, {"0"})

    def test_warning_names_the_silent_node(self) -> None:
        self.wait_for_text('"health":"healthy"', lambda: self.send_request("/api/state")[1])
        with self.pause_sites("1"):
            state = self.wait_for_text(
                "node 1.0 did not reply", lambda: self.send_request("/api/state")[1]
            )
        self.assertIn("site 1 has no leader that answers", state)

    def test_status_names_a_certificate_error(self) -> None:
        (self.directory / "foreign").mkdir()
        cluster_file = self.write_file("foreign/cluster.toml", self.cluster_file.read_text())
        self.get_output(run_program(EXECUTABLE, "credentials", "init", "-C", cluster_file))
        self.wait_for_text(
            "certificate", lambda: run_program(EXECUTABLE, "status", "-C", cluster_file).stdout
        )
