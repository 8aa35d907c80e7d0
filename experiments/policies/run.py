#!/usr/bin/env python3
"""Runs the comparisons in comparisons.toml in simulated time and prints Markdown tables.

It builds simulate_storm in a copy of the tree, once without a patch and once with each patch.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

EXPERIMENT_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = EXPERIMENT_DIRECTORY.parent.parent
CONFIGURATION = tomllib.loads((EXPERIMENT_DIRECTORY / "comparisons.toml").read_text())
UNPATCHED = "unpatched"

Table = dict[str, Any]


def compute_percent(score: Table, field: str) -> float:
    return float(100 * score[field] / score["offered"])


COLUMNS: dict[str, Callable[[Table], Any]] = {
    "Emergency %": lambda run: compute_percent(run["classes"][0], "on_time"),
    "Severe %": lambda run: compute_percent(run["classes"][1], "on_time"),
    "Major %": lambda run: compute_percent(run["classes"][2], "on_time"),
    "Minor %": lambda run: compute_percent(run["classes"][3], "on_time"),
    "All %": lambda run: compute_percent(run["total"], "on_time"),
    "Guard failures %": lambda run: compute_percent(run["total"], "guard_failures"),
    "Expired commits %": lambda run: compute_percent(run["total"], "expired_commits"),
    "p50 ms": lambda run: run["total"]["p50_us"] / 1000,
    "p99 ms": lambda run: run["total"]["p99_us"] / 1000,
    "Emergency p99 ms": lambda run: run["classes"][0]["p99_us"] / 1000,
    "Restarts": lambda run: run["counters"]["firmdb_restarts_total"],
    "Leaderships": lambda run: run["counters"]["firmdb_leaderships_total"],
}


def build_programs(directory: Path, job_count: int) -> None:
    """Leaves one program in `directory` for each patch, named after it, and one named UNPATCHED."""
    tree, build_directory = directory / "src", directory / "build"
    ignored = shutil.ignore_patterns(".*", "build", "build-*")
    shutil.copytree(SOURCE_DIRECTORY, tree, ignore=ignored)

    def run_command(*command: str | Path) -> None:
        subprocess.run(command, cwd=tree, stdout=sys.stderr, check=True)

    def build_program(name: str) -> None:
        run_command("cmake", "--build", build_directory, f"-j{job_count}", "-t", "simulate_storm")
        shutil.copy(build_directory / "bin" / "simulate_storm", directory / name)

    run_command("cmake", "-B", build_directory)
    build_program(UNPATCHED)
    for patch in sorted(EXPERIMENT_DIRECTORY.glob("*.patch")):
        run_command("patch", "-p1", "--input", patch)
        build_program(patch.stem)
        run_command("patch", "-p1", "--reverse", "--input", patch)


def run_simulation(directory: Path, scenario: Table, variant: Table, seed: int) -> Any:
    command = [
        str(directory / variant.get("patch", UNPATCHED)),
        str(SOURCE_DIRECTORY / CONFIGURATION["workload"]),
        f"--seed={seed}",
        *(f"--set={override}" for override in CONFIGURATION["overrides"]),
        *scenario.get("arguments", "").split(),
        *variant.get("arguments", "").split(),
    ]
    environment = os.environ | variant.get("environment", {})
    return json.loads(subprocess.check_output(command, env=environment))


def format_cell(values: list[float]) -> str:
    """Returns the mean, and the range if the values differ."""
    low, high = f"{min(values):.2f}", f"{max(values):.2f}"
    return low if low == high else f"{statistics.mean(values):.2f} ({low}-{high})"


def print_comparison(name: str, directory: Path, seeds: list[int], job_count: int) -> None:
    comparison = CONFIGURATION["comparisons"][name]
    print(f"\n## {name}\n\n| Scenario | Variant | {' | '.join(COLUMNS)} |")
    print("|---" * (len(COLUMNS) + 2) + "|")
    with ThreadPoolExecutor(job_count) as pool:
        rows = {
            f"{scenario_name} | {variant_name}": [
                pool.submit(run_simulation, directory, scenario, variant, seed) for seed in seeds
            ]
            for scenario_name, scenario in comparison["scenarios"].items()
            for variant_name, variant in comparison["variants"].items()
        }
        for label, futures in rows.items():
            runs = [future.result() for future in futures]
            cells = [format_cell(list(map(get_value, runs))) for get_value in COLUMNS.values()]
            print(f"| {label} | {' | '.join(cells)} |", flush=True)


def main() -> None:
    names = list(CONFIGURATION["comparisons"])
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for the builds")
    parser.add_argument("--skip-build", action="store_true", help="reuse the programs in directory")
    parser.add_argument("--comparisons", nargs="+", choices=names, default=names)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    if not arguments.skip_build:
        build_programs(directory, arguments.jobs)
    for name in arguments.comparisons:
        print_comparison(name, directory, arguments.seeds, arguments.jobs)


if __name__ == "__main__":
    main()
