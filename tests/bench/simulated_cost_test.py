"""Runs bench/simulation/measure_cost.py. It asserts only counts, which the seed determines."""

import os
import subprocess
import sys
import unittest
from pathlib import Path

BENCH_DIRECTORY = Path(__file__).parents[2] / "bench"


def measure_cost(*options):
    command = [
        *(sys.executable, BENCH_DIRECTORY / "simulation/measure_cost.py"),
        *(BENCH_DIRECTORY / "workloads/demo-small.toml", "--level-ms=500"),
        *("--action-rates=500,3000", "--check-rates=100,2000"),
        *(f"--program={os.environ['FIRMDB_SIMBENCH']}", *options),
    ]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def parse_table(output, kind):
    """Returns the numbers of each row, by its name."""
    lines = output.split(f"one more {kind}")[1].split("\n\n")[0].splitlines()[2:]
    return {name: list(map(float, cells)) for name, *cells in map(str.split, lines)}


class SimulatedCostTest(unittest.TestCase):
    def test_charges_each_kind_of_work_to_its_roles_and_directories(self):
        process = measure_cost("--rows=100")
        self.assertEqual(process.returncode, 0, process.stdout + process.stderr)
        reading, check, action = (
            parse_table(process.stdout, kind) for kind in ("reading", "check", "action")
        )
        for table in (reading, action):
            leader_bytes, follower_bytes, _ = table["log_bytes"]
            self.assertGreater(leader_bytes, 10)
            self.assertAlmostEqual(follower_bytes / leader_bytes, 2, delta=0.05)
        self.assertGreater(action["log_bytes"][0], 2 * reading["log_bytes"][0])
        self.assertGreater(check["messages"][0], 1)
        *_, leader_allocations, follower_allocations, _ = action["txn"]
        self.assertGreater(leader_allocations, 0)
        self.assertEqual(follower_allocations, 0)
        self.assertTrue({"runtime", "simulation", "client", "driver"}.isdisjoint(action))

    def test_fails_if_the_cluster_sheds_the_added_work(self):
        process = measure_cost("--work-cost-us=150", "--kinds", "action")
        self.assertEqual(process.returncode, 1)
        self.assertIn("on time, so the costs are too low", process.stdout)

    def test_reports_an_invalid_workload(self):
        process = measure_cost("--set", "keys.unknown=1")
        self.assertEqual(process.returncode, 1)
        self.assertRegex(process.stderr, "NOT RUN: .*unknown")
