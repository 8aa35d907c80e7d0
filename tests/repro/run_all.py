#!/usr/bin/python3
"""Runs the reproductions whose names match any PATTERN (default: all), each job on its own CPUs.

    run_all.py --build build [--control] [--jobs 6] ['rules_*' sql_discarded_error_drops_write ...]

With --known-issues it runs the cases of known_issues.toml, and fails if a deterministic one passes.
Otherwise the exit code is 0 only if all pass. The upgrade cases need build directories of earlier releases:
$FIRMDB_RELEASE_BUILD (commit 58365e87), $FIRMDB_PREVIOUS_BUILD (974354f) or $FIRMDB_OLD_BUILD (5550092).
"""

from __future__ import annotations

import argparse
import fnmatch
import os
import queue
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 300
VERDICTS = {0: "pass", 1: "BROKEN"}


def main() -> int:
    cpus = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("patterns", nargs="*", metavar="PATTERN")
    parser.add_argument("--build", default="build")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--jobs", type=int, default=max(1, len(cpus) // 5))
    parser.add_argument("--known-issues", action="store_true")
    options = parser.parse_args()
    known_issues = tomllib.loads((DIRECTORY / "known_issues.toml").read_text()) if options.known_issues else {}
    patterns = options.patterns + [name for names in known_issues.values() for name in names]
    scripts = [
        path
        for path in sorted(DIRECTORY.glob("*_*.py"))
        if path.stem != "run_all" and any(fnmatch.fnmatch(path.stem, pattern) for pattern in patterns or ["*"])
    ]
    for pattern in patterns:
        if not any(fnmatch.fnmatch(script.stem, pattern) for script in scripts):
            sys.exit(f"no case matches {pattern}")
    job_count = min(options.jobs, len(cpus))
    free_cpu_sets: queue.Queue[list[int]] = queue.Queue()
    for index in range(job_count):
        free_cpu_sets.put(cpus[index * len(cpus) // job_count : (index + 1) * len(cpus) // job_count])

    def run_script(script: Path) -> str:
        cpu_set, start_time = free_cpu_sets.get(), time.monotonic()
        with tempfile.TemporaryFile("w+", errors="replace") as output:
            exit_code = subprocess.call(
                [
                    "timeout",
                    "-k",
                    "5",
                    str(TIMEOUT_SECONDS),
                    "taskset",
                    "-c",
                    ",".join(map(str, cpu_set)),
                    "/usr/bin/python3",
                    "-B",
                    str(script),
                    "--build",
                    options.build,
                    *["--control"] * options.control,
                ],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )
            output.seek(0)
            last_line = (output.read().strip().splitlines() or [""])[-1]
        free_cpu_sets.put(cpu_set)
        verdict = VERDICTS.get(exit_code, "INCONCLUSIVE")
        print(f"{verdict:12} {script.stem} {time.monotonic() - start_time:.0f}s | {last_line[:200]}", flush=True)
        return verdict

    with ThreadPoolExecutor(job_count) as pool:
        verdicts = dict(zip((script.stem for script in scripts), pool.map(run_script, scripts), strict=True))
    counts = Counter(verdicts.values())
    print(f"{counts['pass']} of {len(scripts)} pass, {counts['BROKEN']} broken, {counts['INCONCLUSIVE']} inconclusive")
    if options.known_issues:
        passing_names = [name for name in known_issues["deterministic"] if verdicts[name] == "pass"]
        for name in passing_names:
            print(f"{name} passes: remove it from known_issues.toml and from docs/known-issues.md")
        return 1 if passing_names else 0
    return 0 if counts["pass"] == len(scripts) else 1


if __name__ == "__main__":
    sys.exit(main())
