#!/usr/bin/env python3
"""Upgrades, reverts, upgrades and finalizes during a run of firmdb-bench: docs/benchmark.md#faults.

It follows the procedure of docs/operations.md on the benchmark's own cluster, and lengthens the
workload's last phase of peak load to cover it. Options that are not listed here go to
`firmdb-bench run`. The exit code is the benchmark's, or 1 if a step fails or outlasts that phase.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from benchmark_run import find_node_cpus, find_process_id, run_benchmark

POLL_INTERVAL_S = 0.1
# The time with the new version active, so that the score includes it.
FINAL_LOAD_S = 2


def extend_peak(workload: str, peak_s: int) -> tuple[str, int]:
    """Returns `workload` with a last peak phase of `peak_s`, and the second at which it starts."""
    document = tomllib.loads(workload)
    peak = max(document["phases"], key=lambda phase: (min(phase["rate_per_s"]), phase["start_ms"]))
    later_starts = [phase["start_ms"] for phase in document["phases"]] + [document["duration_ms"]]
    end_ms = min(start for start in later_starts if start > peak["start_ms"])
    shift_ms = peak["start_ms"] + 1000 * peak_s - end_ms

    def shift_time(match: re.Match[str]) -> str:
        return f"{match[1]}{int(match[2]) + (shift_ms if int(match[2]) >= end_ms else 0)}"

    extended = re.sub(r"(?m)^((?:start|duration)_ms = )(\d+)", shift_time, workload)
    return extended, -(-peak["start_ms"] // 1000)


class Operator:
    """Replaces the program that `server_link` points to, and restarts the nodes."""

    def __init__(
        self, program: Path, cluster_file: Path, server_link: Path, deadline: float
    ) -> None:
        self._program = program
        self._cluster_file = cluster_file
        self._server_link = server_link
        self._deadline = deadline

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        """Runs `firmdb` on the cluster."""
        command = [str(self._program), *arguments, "--cluster", str(self._cluster_file)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def read_nodes(self) -> list[dict[str, Any]]:
        """Returns the nodes of `firmdb status --json`."""
        return list(json.loads(self.run_command("status", "--json").stdout)["nodes"])

    def wait_until(self, condition: Callable[[], bool]) -> None:
        """Raises TimeoutError at the end of the peak load."""
        while time.monotonic() < self._deadline:
            if condition():
                return
            time.sleep(POLL_INTERVAL_S)
        raise TimeoutError("the procedure has outlasted the peak load: raise --peak-s")

    def restart_nodes(self, nodes: list[str]) -> None:
        """Stops `nodes`, whose leaders hand over, and waits until all follow or lead again."""
        old_ids = {node: find_process_id(self._cluster_file, node) for node in nodes}
        for process_id in old_ids.values():
            os.kill(process_id, signal.SIGTERM)
        self.wait_until(
            lambda: all(
                find_process_id(self._cluster_file, node) != old_ids[node] for node in nodes
            )
        )
        self.wait_until(
            lambda: all(node["role"] in ("leader", "follower") for node in self.read_nodes())
        )

    def install_program(self, program: Path, sites_at_once: int) -> None:
        """Restarts every node on `program`, one replica of a site at a time."""
        started_at = time.monotonic()
        new_link = self._server_link.with_suffix(".new")
        new_link.symlink_to(program.resolve())
        new_link.replace(self._server_link)
        groups: dict[tuple[int, int], list[str]] = {}
        for node in self.read_nodes():
            shard = f"{node['site']}-{node['shard']}" if node["shard"] else node["site"]
            group = (node["replica"], node["site"] // sites_at_once)
            groups.setdefault(group, []).append(f"{shard}.{node['replica']}")
        for group in sorted(groups):
            self.restart_nodes(groups[group])
        versions = {node["versions"]["supported"] for node in self.read_nodes()}
        print(f"All nodes have version {versions}: {time.monotonic() - started_at:.1f} s")
        if len(versions) != 1:
            raise RuntimeError(f"the nodes have the versions {versions}")

    def finalize_upgrade(self) -> None:
        """Also checks that the new field and record are in use, and that the digests match."""
        started_at = time.monotonic()
        result = self.run_command("upgrade", "finalize")
        print(f"{result.stdout}{result.stderr}Finalization: {time.monotonic() - started_at:.1f} s")
        result.check_returncode()
        time.sleep(FINAL_LOAD_S)
        metrics = [node["metrics"] for node in self.read_nodes()]
        self.wait_until(lambda: True)
        for name, is_expected in (
            ("next_version_fields_total", True),
            ("next_version_records_total", True),
            ("firmdb_digest_comparisons_total", True),
            ("firmdb_digest_mismatches_total", False),
            ("firmdb_replication_messages_malformed_total", False),
        ):
            total = sum(node[name] for node in metrics)
            print(f"{name}: {total:.0f}", flush=True)
            if (total > 0) != is_expected:
                raise RuntimeError(f"{name} is {total:.0f}")


def main() -> int:
    """Runs the benchmark and the upgrade."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--programs", type=Path, default=Path("build/bin"))
    parser.add_argument("--next-program", type=Path, default=Path("build/tests/firmdb-next"))
    parser.add_argument("--peak-s", type=int, default=60, help="duration of the peak load")
    parser.add_argument("--sites-at-once", type=int, default=12, help="sites that restart a node")
    arguments, bench_options = parser.parse_known_args()
    old_program = arguments.programs / "firmdb"
    with tempfile.TemporaryDirectory() as directory:
        workload, server_link = Path(directory, "workload.toml"), Path(directory, "firmdb")
        text, start_s = extend_peak(arguments.workload.read_text(), arguments.peak_s)
        workload.write_text(text)
        server_link.symlink_to(old_program.resolve())

        def run_upgrade(cluster_file: Path, _: ExitStack) -> None:
            deadline = time.monotonic() + arguments.peak_s
            operator = Operator(old_program, cluster_file, server_link, deadline)
            os.sched_setaffinity(0, find_node_cpus(cluster_file, 0))
            for program in (arguments.next_program, old_program, arguments.next_program):
                operator.install_program(program, arguments.sites_at_once)
            operator.finalize_upgrade()

        command = [arguments.programs / "firmdb-bench", "run", workload, "--server", server_link]
        return run_benchmark(
            [*command, "--restart-stopped-nodes", *bench_options], start_s, run_upgrade
        )


if __name__ == "__main__":
    sys.exit(main())
