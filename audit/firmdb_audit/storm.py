"""Runs firmdb-bench as load. Its checks do not know of the audit's faults, so they do not run."""

import re
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from firmdb_audit.history import History, StormSecond

# firmdb-bench prints the header of its progress table when its load starts.
_PROGRESS_HEADER = "time_s"
_PROGRESS_ROW = re.compile(r" +\d+ +(\d+) +(\d+) +(\d+) +(\d+) ")


def _wait_for_start(output_lines: Iterator[str]) -> None:
    for line in output_lines:
        print(line, end="", flush=True)
        if line.lstrip().startswith(_PROGRESS_HEADER):
            return
    raise RuntimeError("firmdb-bench exited before its load started")


def _read_seconds(output_lines: Iterator[str]) -> list[StormSecond]:
    seconds = []
    for line in output_lines:
        print(line, end="", flush=True)
        if row := _PROGRESS_ROW.match(line):
            readings, checks, failed_checks, actions = map(int, row.groups())
            seconds.append(StormSecond(readings, checks, failed_checks, actions, time.time()))
    return seconds


@contextmanager
def run_storm(
    server: Path, cluster_file: Path, arguments: list[str], history: History
) -> Iterator[None]:
    """Run `firmdb-bench run` with `arguments` during the block, unless there are none."""
    if not arguments:
        yield
        return
    # The clients, whose timing is checked, preempt it at once.
    command = ["chrt", "--idle", "0", str(server.with_name("firmdb-bench")), "run", *arguments]
    command += ["--cluster", str(cluster_file)]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process,
        ThreadPoolExecutor(1) as reader,
    ):
        try:
            output_lines = iter(process.stdout or ())
            _wait_for_start(output_lines)
            started_at = time.time()
            result = reader.submit(_read_seconds, output_lines)
            yield
            ended_at = time.time()
        finally:
            process.kill()
        seconds = result.result()
    # A generator that has exited prints no row.
    last_time = seconds[-1].ended_at if seconds else started_at
    offsets = range(1, int(ended_at - last_time))
    history.storm_seconds += seconds + [StormSecond(ended_at=last_time + each) for each in offsets]
