#!/usr/bin/env python3
"""Prints what one more reading, check and action cost a simulated cluster: docs/benchmark.md.

Options that are not listed here, such as --set and --variant, go to firmdb-simbench.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from source_attribution import Attribution, Costs

ROLES = ("leaders", "followers")
KINDS = ("reading", "check", "action")
SAMPLED_METRICS = ("cpu_us", "allocations")
COUNTED_METRICS = ("messages", "message_bytes", "log_bytes")
MIN_ON_TIME_RATIO = 0.97
CALLGRIND_COMMAND = (
    *("valgrind", "--quiet", "--tool=callgrind", "--instr-atstart=no", "--collect-atstart=no"),
    *("--dump-instr=yes", "--dump-line=no", "--compress-pos=no", "--compress-strings=no"),
)


@dataclass
class Measurement:
    """One metric of one role at one level of load."""

    costs: Costs
    work_counts: dict[str, int]


@dataclass
class Level:
    report: dict[str, Any]
    measurements: dict[tuple[str, str], Measurement]


def parse_pair(text: str) -> tuple[float, float]:
    low, high = map(float, text.split(","))
    if low >= high:
        raise argparse.ArgumentTypeError(f"LOW must be less than HIGH in {text}")
    return low, high


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__,
        allow_abbrev=False,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("workload_file")
    parser.add_argument("--program", default="build/bin/firmdb-simbench", help="the simulator")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS, help="what to add")
    for option, default, meaning in (
        ("--action-rates", "10000,80000", "direct actions a second"),
        ("--check-rates", "2000,42000", "read-only checks a second"),
        ("--reading-scales", "1,2", "factors of the sensors' rates"),
    ):
        parser.add_argument(
            option, type=parse_pair, default=default, metavar="LOW,HIGH", help=meaning
        )
    parser.add_argument("--level-ms", type=int, help="measured time; 1000, or 200 with callgrind")
    parser.add_argument(
        "--instructions", action="store_true", help="count with callgrind in place of CPU time"
    )
    parser.add_argument(
        "--by", choices=("directory", "file", "function"), default="directory", help="the rows"
    )
    parser.add_argument("--rows", type=int, default=25, help="the most rows of a table")
    return parser.parse_known_args()


def run_level(arguments: argparse.Namespace, options: list[str], raised_kind: str) -> Level:
    """Runs the low rate of every kind except `raised_kind`."""
    level = "{:.0f},{:.0f},{}".format(
        arguments.action_rates[raised_kind == "action"],
        arguments.check_rates[raised_kind == "check"],
        arguments.reading_scales[raised_kind == "reading"],
    )
    level_ms = arguments.level_ms or (200 if arguments.instructions else 1000)
    with tempfile.TemporaryDirectory() as directory:
        report_file = Path(directory, "report.json")
        command = [arguments.program, arguments.workload_file, *options, f"--level={level}"]
        command += [f"--level-ms={level_ms}", f"--report={report_file}"]
        if arguments.instructions:
            # Valgrind 3.19 cannot read Clang's DWARF 5.
            copy = f"{directory}/{Path(arguments.program).name}"
            subprocess.run(["objcopy", "--strip-debug", arguments.program, copy], check=True)
            command[:1] = [*CALLGRIND_COMMAND, f"--callgrind-out-file={directory}/counts", copy]
        process = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        if not report_file.exists():
            sys.exit(f"{process.stdout}{arguments.program} exited with {process.returncode}")
        report = json.loads(report_file.read_text())["runs"][0]
        cost = report["cost"]
        attribution = Attribution(Path(arguments.program), arguments.by)
        measurements = {}
        for dump_number, role in enumerate(ROLES, 1):
            for metric in SAMPLED_METRICS:
                costs = attribution.attribute_stacks(cost[role][metric])
                measurements[metric, role] = Measurement(costs, cost["work"])
            for metric in COUNTED_METRICS:
                measurements[metric, role] = Measurement({"": cost[role][metric]}, cost["work"])
            if arguments.instructions:
                costs = attribution.attribute_callgrind(Path(directory, f"counts.{dump_number}"))
                measurements["instructions", role] = Measurement(
                    costs, cost[role]["callgrind_work"]
                )
        return Level(report, measurements)


def compute_added_costs(low: Level, high: Level, kind: str, key: tuple[str, str]) -> Costs:
    before, after = low.measurements[key], high.measurements[key]
    added_count = after.work_counts[kind] - before.work_counts[kind]
    if added_count <= 0:
        sys.exit(f"the high level completed no more {kind}s than the low level")
    costs: Costs = defaultdict(float)
    for measurement, sign in ((after, 1), (before, -1)):
        for source, cost in measurement.costs.items():
            costs[source] += sign * cost / added_count
    return costs


def print_costs(arguments: argparse.Namespace, low: Level, high: Level, kind: str) -> None:
    metrics = ("instructions" if arguments.instructions else "cpu_us", "allocations")
    columns = {
        (metric, role): compute_added_costs(low, high, kind, (metric, role))
        for metric in (*metrics, *COUNTED_METRICS)
        for role in ROLES
    }
    sources = sorted(
        {source for role in ROLES for source in columns[metrics[0], role]},
        key=lambda source: -sum(columns[metrics[0], role][source] for role in ROLES),
    )[: arguments.rows]

    def format_cells(metric: str, source: str | None) -> str:
        values = [
            sum(columns[metric, role].values()) if source is None else columns[metric, role][source]
            for role in ROLES
        ]
        digit_count = 0 if metric == "instructions" else 2
        return "".join(f"{value:11.{digit_count}f}" for value in (*values, sum(values)))

    width = max(map(len, (*sources, "one more reading")))
    header = "".join(f"{name:>11}" for name in (*ROLES, "total"))
    print(f"\n{'one more ' + kind:{width}}" + "".join(f"{metric:>33}" for metric in metrics))
    print(" " * width + header * len(metrics))
    for source in (None, *sources):
        print(f"{source or 'all':{width}}" + "".join(format_cells(m, source) for m in metrics))
    for metric in COUNTED_METRICS:
        print(f"{metric:{width}}{format_cells(metric, None)}")


def check_level(name: str, level: Level) -> bool:
    """Prints the level's results. Returns whether its work was done, correctly and on time."""
    report = level.report
    ratios = {
        work["name"]: work["offered"]["on_time_ratio"]
        for work in (*report["classes"], report["checks"])
        if work["offered"]["on_time_ratio"] is not None
    }
    counts = ", ".join(f"{count} {kind}s" for kind, count in report["cost"]["work"].items())
    shares = ", ".join(f"{work} {ratio:.2%}" for work, ratio in ratios.items())
    print(f"{name}: {counts}; top class p99 {report['top_class']['latency_ms']['p99']} ms")
    print(f"  on time: {shares}")
    problems = [*report["violations"]["examples"], *report["void_reasons"]]
    if report["generator"]["unacknowledged_readings"] > 0:
        problems.append(f"{report['generator']['unacknowledged_readings']} readings not stored")
    if min(ratios.values(), default=1) < MIN_ON_TIME_RATIO:
        problems.append(f"less than {MIN_ON_TIME_RATIO:.0%} on time, so the costs are too low")
    for problem in problems:
        print(f"  FAILED: {problem}")
    return not problems


def main() -> int:
    arguments, options = parse_arguments()
    names = ["base", *arguments.kinds]
    with ThreadPoolExecutor() as executor:
        levels = list(executor.map(lambda name: run_level(arguments, options, name), names))
    results = [check_level(name, level) for name, level in zip(names, levels, strict=True)]
    for kind, level in zip(arguments.kinds, levels[1:], strict=True):
        print_costs(arguments, levels[0], level, kind)
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
