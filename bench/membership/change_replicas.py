#!/usr/bin/env python3
"""Changes one site's replicas during a run of firmdb-bench: docs/benchmark.md#faults.

It follows the procedure of docs/operations.md on the benchmark's own cluster, so the benchmark
scores the run and checks its history as usual. Options that are not listed here go to
`firmdb-bench run`. The exit code is the benchmark's, or 1 if a change fails or outlasts the run.
"""

import argparse
import re
import socket
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from benchmark_run import find_node_cpus, run_benchmark


class Operator:
    """Edits the cluster file, runs the added nodes and runs `firmdb replica`."""

    def __init__(self, program: Path, cluster_file: Path, site: int, stack: ExitStack) -> None:
        self._program = program
        self._cluster_file = cluster_file
        self._site = site
        self._stack = stack
        self._nodes: dict[int, subprocess.Popen[bytes]] = {}

    def run_command(self, *arguments: str) -> None:
        """Runs `firmdb` on the cluster, and prints how long that took."""
        started_at = time.monotonic()
        subprocess.run([self._program, *arguments, "--cluster", self._cluster_file], check=True)
        print(f"{' '.join(arguments)}: {time.monotonic() - started_at:.1f} s", flush=True)

    def start_replica(self, index: int, cpus: set[int]) -> None:
        """Lists the replica `index` at a free port, and starts it on `cpus`."""
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            self._write_entry(index, f'"127.0.0.1:{probe.getsockname()[1]}"')
        self.run_command("credentials", "init")
        name = f"{self._site}.{index}"
        command = ["taskset", "--cpu-list", ",".join(map(str, cpus)), str(self._program), "node"]
        command += ["--cluster", str(self._cluster_file), "--node", name]
        with (self._cluster_file.parent / f"added-{name}.log").open("ab") as log:
            node = subprocess.Popen([*command, "--leader-sync-interval-ms=20"], stderr=log)
        self._nodes[index] = self._stack.enter_context(node)
        self._stack.callback(node.kill)

    def unlist_replica(self, index: int) -> None:
        """Takes the replica `index` out of the cluster file, and stops it if it was added."""
        self._write_entry(index, '"removed"')
        if index in self._nodes:
            self._nodes.pop(index).terminate()

    def _write_entry(self, index: int, entry: str) -> None:
        text = self._cluster_file.read_text()
        match = re.search(rf"(?ms)^id = {self._site}\nreplicas = \[\n(.*?)^\]", text)
        if match is None:
            raise ValueError(f"--site {self._site} must exist and have one shard")
        lines = match[1].splitlines(keepends=True)
        lines[index : index + 1] = [f"  {entry},\n"]
        temporary_file = self._cluster_file.with_suffix(".new")
        temporary_file.write_text(text[: match.start(1)] + "".join(lines) + text[match.end(1) :])
        temporary_file.replace(self._cluster_file)


def change_replicas(operator: Operator, arguments: argparse.Namespace) -> None:
    """Goes from 3 to 5 replicas and back, or moves one, with nodes that are already running."""
    site = arguments.site
    if arguments.change == "resize":
        operator.run_command("replica", "add", f"{site}.3", f"{site}.4")
        time.sleep(arguments.hold_s)
        operator.run_command("replica", "remove", f"{site}.3", f"{site}.4")
        operator.unlist_replica(3)
        operator.unlist_replica(4)
    else:
        operator.run_command("replica", "move", f"{site}.0", f"{site}.3")
        operator.unlist_replica(0)


def main() -> int:
    """Runs the benchmark and the change."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("change", choices=("resize", "move"))
    parser.add_argument("workload", type=Path)
    parser.add_argument("--programs", type=Path, default=Path("build/bin"))
    parser.add_argument("--site", type=int, default=0)
    parser.add_argument("--at-s", type=int, default=5, help="second of the run at which to start")
    parser.add_argument("--hold-s", type=float, default=3, help="time with five voters")
    arguments, bench_options = parser.parse_known_args()

    def run_change(cluster_file: Path, stack: ExitStack) -> None:
        operator = Operator(arguments.programs / "firmdb", cluster_file, arguments.site, stack)
        cpus = find_node_cpus(cluster_file, arguments.site)
        for index in (3, 4) if arguments.change == "resize" else (3,):
            operator.start_replica(index, cpus)
        change_replicas(operator, arguments)

    command = [arguments.programs / "firmdb-bench", "run", arguments.workload, *bench_options]
    return run_benchmark(command, arguments.at_s, run_change)


if __name__ == "__main__":
    sys.exit(main())
