"""Runs firmdb-bench once, and an operator's procedure on its cluster meanwhile."""

import os
import re
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path


def find_process_id(cluster_file: Path, node: str) -> int:
    """Returns the id of the process that has last started as `node`."""
    log = next(cluster_file.parent.rglob(f"node-{node}.log")).read_text()
    return int(re.findall(r'"pid":(\d+)', log)[-1])


def find_node_cpus(cluster_file: Path, site: int) -> set[int]:
    """Returns the CPUs of a node's background threads, which exclude those of the leaders."""
    threads = Path(f"/proc/{find_process_id(cluster_file, f'{site}.0')}/task").iterdir()
    return max((os.sched_getaffinity(int(thread.name)) for thread in threads), key=len)


def run_benchmark(
    command: Sequence[str | Path], at_s: int, run_procedure: Callable[[Path, ExitStack], None]
) -> int:
    """Calls `run_procedure` with the cluster file at second `at_s` of `firmdb-bench run`.

    The stack lasts as long as the benchmark. Returns its exit code, or 1 if it ends earlier.
    """
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=".")))
        command = [*command, "--runs=1", "--data-directory", directory, "--keep-data"]
        bench = stack.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        )
        stack.callback(bench.terminate)
        has_run = False
        for line in bench.stdout or ():
            print(line, end="", flush=True)
            if not has_run and re.match(rf" +{at_s}( +\d+){{5}}$", line):
                run_procedure(next(directory.glob("*/cluster.toml")).absolute(), stack)
                has_run = True
        exit_code = bench.wait()
    return exit_code or int(not has_run)
