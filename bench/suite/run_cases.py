#!/usr/bin/env python3
"""Runs firmdb-bench once for each case, and prints one line for each: docs/benchmark.md.

A case is one argument with a workload's name and any options of `firmdb-bench run`, such as
'hub --shards 1=8'. The exit code is 1 unless every case passes.
"""

import argparse
import json
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

Run = dict[str, Any]
DETAIL_COUNT = 3


def read_steal_ticks() -> tuple[int, int]:
    """Returns the machine's stolen and total CPU time since it started."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[-1], sum(ticks)


def format_summary(run: Run) -> str:
    shares = "/".join(f"{100 * row['offered']['on_time_ratio']:.5g}" for row in run["classes"])
    top_latency = run["top_class"]["latency_ms"]
    violations = {kind: count for kind, count in run["violations"]["by_kind"].items() if count}
    failures = [row["name"].split("_ratio")[0] for row in run["criteria"] if not row["met"]]
    return (
        f"{run['verdict']} {shares}%, checks {100 * run['checks']['offered']['on_time_ratio']:.4g}%"
        f", p50/p99 {top_latency['p50']}/{top_latency['p99']} ms"
        f", {run['servers']['mean_cores']:.1f} cores"
        f", {sum(run['servers']['leader_changes_by_site'])} elections"
        f", lag {run['generator']['send_lag_p999_ms']:.1f} ms"
        f", violations {violations or 0}, missed {','.join(dict.fromkeys(failures)) or 'none'}"
    )


def format_details(run: Run) -> list[str]:
    """Why work failed, when the top class missed, and the load of the busiest nodes."""
    lines = [f"{row['name']}: {row['reasons']}" for row in run["classes"] if row["reasons"]]
    windows = sorted(run["miss_windows"], key=lambda window: -int(window["by_class"][0]))
    lines += [
        f"{window['by_class'][0]} top-class misses from {window['start_ms']:.0f} ms"
        for window in windows[:DETAIL_COUNT]
        if window["by_class"][0]
    ]
    for is_leader in (True, False):
        nodes = [node for node in run["time"]["nodes"] if node["is_leader"] == is_leader]
        lines += [
            f"{'leader' if is_leader else 'follower'} {node['node']}: "
            + " ".join(f"{key} {node[key]:.2f}" for key in ("busy", "cpu_wait", "disk", "cores"))
            + f" datagrams/s {node['datagrams_per_s']:.0f}"
            for node in sorted(nodes, key=lambda node: -float(node["busy"]))[:DETAIL_COUNT]
        ]
    return [*lines, *run["violations"]["examples"][:1]]


def run_case(case: str, options: argparse.Namespace) -> bool:
    workload, *arguments = shlex.split(case)
    with tempfile.TemporaryDirectory() as directory:
        report_file = Path(directory, "report.json")
        command = [options.bin / "firmdb-bench", "run", options.workloads / f"{workload}.toml"]
        start_steal, start_total = read_steal_ticks()
        process = subprocess.run(
            [*command, "--runs", "1", "--report", report_file, *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            check=False,
        )
        end_steal, end_total = read_steal_ticks()
        if not report_file.exists():
            print(f"{case}: no report:", *process.stdout.splitlines()[-1:], flush=True)
            return False
        (run,) = json.loads(report_file.read_text())["runs"]
    steal_percent = 100 * (end_steal - start_steal) / (end_total - start_total)
    summary = f"{case}: {format_summary(run)}, steal {steal_percent:.1f}%"
    print(summary, *(format_details(run) if options.details else []), sep="\n  ", flush=True)
    return process.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--workloads", type=Path, default=Path("bench/workloads"))
    parser.add_argument("--bin", type=Path, default=Path("build/bin"))
    parser.add_argument("--details", action="store_true", help=format_details.__doc__)
    options = parser.parse_args()
    results = [run_case(case, options) for case in options.cases]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
