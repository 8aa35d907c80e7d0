"""docs/monitoring.md: the alert "A site has no leader" fires when `firmdb status` says so. It needs `promtool`.

Trigger:  a site has two shards, and the replicas of one are cut from each other. All its nodes still answer.
Expected: the manual's alert fires, as `firmdb status` exits with 4 and half of the site's rows are unavailable.
Got:      it matches the sibling's leader through `on (site)`, and stays silent. So does "A node does not answer".
Control:  the site has one shard.
"""

import json
import re
import subprocess
import time
from pathlib import Path

import harness
from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, wait_until

MANUAL = Path(harness.__file__).resolve().parents[2] / "docs/monitoring.md"


def list_firing_alerts(case: Case, metrics: str) -> list[str]:
    """Evaluates the manual's alerts on `firmdb_node_*` with promtool."""
    alerts = dict(re.findall(r"(?m)^\| (A [^|]+?) \| `([^`]*firmdb_node_[^`]*)` \|$", MANUAL.read_text()))
    assert alerts, f"{MANUAL} has no alert on firmdb_node_*"
    samples = [line.rsplit(" ", 1) for line in metrics.splitlines() if line.startswith("firmdb_node_")]
    series = [{"series": name, "values": f"{value}+0x10"} for name, value in samples]
    firing_alerts = []
    for name, expression in alerts.items():
        query = {"expr": expression, "eval_time": "10m", "exp_samples": []}
        test_file = case.root / "alert.yml"
        test = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
        test_file.write_text(json.dumps({"tests": [test]}))
        result = subprocess.run(["promtool", "test", "rules", test_file], capture_output=True, text=True, check=False)
        if result.returncode != 0:
            assert "got:" in result.stdout + result.stderr, result.stderr
            firing_alerts.append(name)
    return firing_alerts


def check_alerts(case: Case) -> str:
    cluster = ShardedCluster(case, [1 if case.is_control else 2], [3])
    cluster.start_all()
    cluster.start_dashboard()
    time.sleep(2)
    assert not list_firing_alerts(case, cluster.read_dashboard("/metrics")), "an alert fires without a fault"

    first, second, third = cluster.nodes[-3:]
    cluster.cut_links([first], [second, third])
    cluster.cut_links([second], [third])
    assert wait_until(lambda: cluster.get_status()["exit_code"] == 4, 20)
    time.sleep(3)
    assert json.loads(cluster.read_dashboard("/api/state"))["health"] == "unavailable"
    if firing_alerts := list_firing_alerts(case, cluster.read_dashboard("/metrics")):
        return f"these alerts fire: {firing_alerts}"
    raise PromiseBroken(f"no alert fires, although `firmdb status` says: {cluster.get_status()['problems'][0]}")


run_case(check_alerts)
