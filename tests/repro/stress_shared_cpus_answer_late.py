"""A storm on too few CPUs causes elections and late answers without a fault.

Trigger: the benchmark runs eight times the storm of demo-large.toml on 36 nodes that share 12 CPUs.
Expected: the sites shed work, keep their leaders, and answer by the deadline + 20 ms.
Got: leaders wait over 10 ms for a CPU, so some are replaced, and some answers are late or unknown.
Control: a tenth of that file's storm. Both need an otherwise idle machine with over 16 CPUs to pass.
"""

import json
import subprocess
from pathlib import Path

from harness import PromiseBroken, run_case

WORKLOAD = Path(__file__).resolve().parents[2] / "bench/workloads/demo-large.toml"


def check_run(case):
    report = case.root / "report.json"
    command = [case.build / "bin/firmdb-bench", "run", WORKLOAD, "--runs=1", f"--report={report}"]
    command += [f"--data-directory={case.root}", f"--storm-scale={0.1 if case.is_control else 8}"]
    command += ["--set", "cluster.max_server_cores=12", "--set", "triggers.fanout=[8, 14]"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=240, check=False)
    if not report.exists():
        raise TimeoutError(f"the benchmark did not run: {result.stdout[-300:]} {result.stderr[-300:]}")
    run = json.loads(report.read_text())["runs"][0]
    violation_count, change_count = run["violations"]["total"], sum(run["servers"]["leader_changes_by_site"])
    if violation_count > 0 or change_count > 0:
        raise PromiseBroken(f"{violation_count} violations and {change_count} leader changes")


run_case(check_run)
