#!/usr/bin/env python3
"""Find the highest storm rate with 99% of all actions on time, for FirmDB and for PostgreSQL.

Arguments after `--` are passed to firmdb-postgres-driver.
"""

import argparse
import fcntl
import hashlib
import json
import os
import resource
import subprocess
import sys
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from postgres_cluster import PostgresCluster
from rate_search import find_highest_rate

WORKLOAD_FILE = Path(__file__).resolve().with_name("comparison.toml")
BUILD_DIRECTORY = WORKLOAD_FILE.parents[2] / "build"
POSTGRES_PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
MIN_ON_TIME_RATIO = 0.99
# Near 490,000 actions/s, the workload has no idle sensor left to fire.
MAX_RATE = 450_000
KEY_EXPONENTS = {"uniform": 0.0, "Zipf 0.99": 0.99}
# Where each search starts, in actions/s for each server core.
FIRST_RATES = {
    "postgresql": {"uniform": 200, "Zipf 0.99": 30},
    "firmdb": {"uniform": 1700, "Zipf 0.99": 1700},
}

# Runs the workload with the given --set arguments and returns the share of actions on time.
Measurement = Callable[[list[str]], float]


def compute_on_time_ratio(tallies: list[dict[str, int]]) -> float:
    scored_count = sum(tally["total"] - tally["guard_failed"] for tally in tallies)
    return sum(tally["on_time"] for tally in tallies) / max(1, scored_count)


class Comparison:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        workload_text = WORKLOAD_FILE.read_text(encoding="utf-8")
        self._cluster = tomllib.loads(workload_text)["cluster"]
        # The same assignment as in firmdb-bench.
        cpus = sorted(os.sched_getaffinity(0), reverse=True)
        self._server_cpus = cpus[: self._cluster["max_server_cores"]]
        self._driver_cpus = cpus[self._cluster["max_server_cores"] :] or cpus
        setup = {"cpus": len(cpus), "workload": hashlib.sha256(workload_text.encode()).hexdigest()}
        self._results: dict[str, Any] = {"setup": setup}
        if arguments.results.exists():
            cached = json.loads(arguments.results.read_text(encoding="utf-8"))
            if cached.get("setup") == setup:
                self._results = cached

    @contextmanager
    def _hold_lock(self) -> Iterator[None]:
        lock_file = self._arguments.lock_file or self._arguments.results.with_suffix(".lock")
        with lock_file.open("ab") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield

    def _measure_postgres(self, cluster: PostgresCluster, overrides: list[str]) -> float:
        command = ["taskset", "--cpu-list", ",".join(map(str, self._driver_cpus))]
        command += [str(self._arguments.bin / "firmdb-postgres-driver"), str(WORKLOAD_FILE)]
        command += [*overrides, *self._arguments.driver_arguments, "--primary", *cluster.primaries]
        output = subprocess.check_output(command, env=cluster.environment)
        return compute_on_time_ratio([json.loads(output)])

    def _measure_firmdb(self, overrides: list[str]) -> float:
        """A run with a late answer, or one that is void twice, counts as 0."""
        report_file = self._arguments.results.with_suffix(".last-run.json")
        command = [self._arguments.bin / "firmdb-bench", "run", WORKLOAD_FILE, *overrides]
        command += ["--report", report_file, "--data-directory", self._arguments.data_directory]
        for _ in range(2):
            result = subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
            if result.returncode != 1:  # 1: the [pass] table, which is not compared, was missed.
                result.check_returncode()
            run = json.loads(report_file.read_text(encoding="utf-8"))["runs"][0]
            by_kind = run["violations"]["by_kind"]
            late_count = by_kind["timeliness"] + by_kind["lock_release"]
            if run["violations"]["total"] > late_count:
                raise RuntimeError(f"FirmDB violated a safety promise: see {report_file}")
            if late_count > 0 and not run["void_reasons"]:
                print(f"{late_count} late answers or lock releases")
                return 0
            if not run["void_reasons"]:
                return compute_on_time_ratio([entry["offered"] for entry in run["classes"]])
            print(f"void, {run['violations']['total']} violations: {run['void_reasons'][0]}")
        return 0

    def _search_rate(self, system: str, keys: str, measure: Measurement) -> dict[str, Any]:
        runs = []

        def is_sustained(rate: int) -> bool:
            overrides = ["--set", f"keys.zipf={KEY_EXPONENTS[keys]}"]
            overrides += ["--set", f"phases.0.rate_per_s=[{rate}, {rate}]"]
            with self._hold_lock():
                ratio = measure(overrides)
            print(f"{system}, {keys} keys, {rate:,} actions/s: {ratio:.2%} on time", flush=True)
            runs.append({"rate": rate, "on_time_ratio": ratio})
            return ratio >= MIN_ON_TIME_RATIO

        first_rate = FIRST_RATES[system][keys] * len(self._server_cpus)
        return {"rate": find_highest_rate(is_sustained, first_rate, MAX_RATE), "runs": runs}

    def _search_rates(self, system: str, measure: Measurement) -> None:
        self._results[system] = {
            keys: self._search_rate(system, keys, measure) for keys in KEY_EXPONENTS
        }
        self._arguments.results.write_text(json.dumps(self._results, indent=1), encoding="utf-8")

    def run_postgres(self) -> None:
        arguments = self._arguments
        ports = range(arguments.first_port, arguments.first_port + self._cluster["sites"])
        _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
        cluster = PostgresCluster(arguments.pg_bin, arguments.data_directory, self._server_cpus)
        with cluster:
            with self._hold_lock():
                cluster.start_servers(ports, self._cluster["replicas"])
            self._search_rates("postgresql", partial(self._measure_postgres, cluster))

    def run_firmdb(self) -> None:
        self._search_rates("firmdb", self._measure_firmdb)

    def print_ratios(self) -> None:
        print(f"\nHighest storm rate with {MIN_ON_TIME_RATIO:.0%} of all actions on time:")
        systems = [system for system in FIRST_RATES if system in self._results]
        if self._arguments.only and len(systems) > 1:
            print(f"(only {self._arguments.only} was measured now; the other rates are cached)")
        for keys in KEY_EXPONENTS:
            rates = {system: self._results[system][keys]["rate"] for system in systems}
            parts = [f"{system} {rate:,}/s" for system, rate in rates.items()]
            if "firmdb" in rates and rates.get("postgresql"):
                parts.append(f"ratio {rates['firmdb'] / rates['postgresql']:.1f}")
            print(f"{keys} keys: {', '.join(parts)}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_path = partial(parser.add_argument, type=Path, metavar="PATH")
    parser.add_argument("--only", choices=list(FIRST_RATES), help="measure one system")
    add_path("--results", default=BUILD_DIRECTORY / "comparison.json", help="result cache")
    add_path("--bin", default=BUILD_DIRECTORY / "bin", help="FirmDB's programs")
    add_path("--pg-bin", default=POSTGRES_PROGRAM_DIRECTORY, help="PostgreSQL's programs")
    add_path("--data-directory", default="/var/tmp", help="parent of both systems' files")
    add_path("--lock-file", help="file that is locked during each run")
    parser.add_argument("--first-port", type=int, default=14100, help="port of the first primary")
    parser.add_argument("driver_arguments", nargs="*")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    try:
        comparison = Comparison(arguments)
        if arguments.only != "firmdb":
            comparison.run_postgres()
        if arguments.only != "postgresql":
            comparison.run_firmdb()
        comparison.print_ratios()
    except (OSError, RuntimeError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"compare.py: {error}")


if __name__ == "__main__":
    main()
