"""Runs firmdb-simbench with faults. The seed determines every asserted figure."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

WORKLOAD = Path(__file__).parents[2] / "bench/workloads/demo-small.toml"


def run_with_fault(fault):
    with tempfile.NamedTemporaryFile() as report:
        command = [
            *(os.environ["FIRMDB_SIMBENCH"], WORKLOAD, "--imitate-servers"),
            *(f"--report={report.name}", f"--set=faults=[{{{fault}}}]", "--storm-scale=0.3"),
        ]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        return process.stdout, json.load(report)["runs"][0]


class SimulatedFaultsTest(unittest.TestCase):
    def test_a_paused_leader_is_replaced_once(self):
        output, run = run_with_fault(
            'kind="pause", target="leader", sites=[1], at_ms=2100, duration_ms=500'
        )
        self.assertIn("Protocol         1 leader changes", output)
        self.assertEqual(run["counters"]["firmdb_leaderships_total"], 1)

    def test_recurring_stalls_cause_few_leader_changes(self):
        _, run = run_with_fault(
            'kind="stalls", target="all", sites=[0, 1, 2, 3], at_ms=0, duration_ms=8000, '
            "mean_run_ms=100.0, stall_ms=[12.0, 20.0]"
        )
        self.assertIn(run["counters"]["firmdb_leaderships_total"], range(1, 25))
