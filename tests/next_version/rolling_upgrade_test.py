"""Runs bench/membership/upgrade_nodes.py on 12 nodes, and checks the history."""

import json
import os
import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

BENCH = Path(__file__).parents[2] / "bench"


class RollingUpgradeTest(unittest.TestCase):
    def test_upgrade_under_load_keeps_every_answer_right(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            report_file = Path(directory, "report.json")
            command = [sys.executable, str(BENCH / "membership/upgrade_nodes.py")]
            command += [str(BENCH / "workloads/demo-small.toml"), "--storm-scale=0.05"]
            command += ["--set", "checks.rate_per_s=50", "--set", "sensors.0.count=100"]
            command += ["--programs", str(Path(os.environ["FIRMDB_EXECUTABLE"]).parent)]
            command += ["--next-program", os.environ["FIRMDB_NEXT"], "--report", str(report_file)]
            result = subprocess.run(
                [*command, "--peak-s=40"], cwd=directory, capture_output=True, text=True
            )
            output = result.stdout + result.stderr
            self.assertEqual(re.findall(r"have version \{(\d)\}", output), ["9", "8", "9"], output)
            self.assertIn("Every site uses version 9.", output)
            self.assertEqual(result.stderr, "")
            (run,) = json.loads(report_file.read_text())["runs"]
            counts = run["violations"]["by_kind"]
            # These two, and so the exit code, also depend on the machine's speed.
            del counts["timeliness"], counts["lock_release"]
            self.assertEqual(set(counts.values()), {0}, output)
            self.assertGreater(run["classes"][-1]["latency_ms"]["count"], 0, output)
            # A slow machine delays answers, but loses none.
            self.assertNotRegex(str(run["violations"]["examples"]), "has no (answer|outcome)")
