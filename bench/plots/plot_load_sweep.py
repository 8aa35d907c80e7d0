#!/usr/bin/env python3
"""Run a workload at several storm scales and plot on-time commits against offered load.

Arguments after `--` are passed to `firmdb-bench run`.
"""

import argparse
import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter

# A run that misses its [pass] table exits with 1 and still has a report.
REPORTED_EXIT_CODES = (0, 1)


@dataclass(frozen=True)
class SweepPoint:
    """Rates of eligible actions in the longest storm phase of one run."""

    offered_per_s: float
    on_time_per_s_by_class: dict[str, float]
    is_void: bool
    violation_count: int

    @property
    def on_time_per_s(self) -> float:
        return sum(self.on_time_per_s_by_class.values())


def read_point(report_file: Path) -> SweepPoint:
    run = json.loads(report_file.read_text(encoding="utf-8"))["runs"][0]
    duration_s, phase_index = max(
        ((phase["end_ms"] - phase["start_ms"]) / 1000, index)
        for index, phase in enumerate(run["phases"])
        if not phase["calm"]
    )
    tallies = {entry["name"]: entry["eligible_by_phase"][phase_index] for entry in run["classes"]}
    return SweepPoint(
        offered_per_s=sum(tally["total"] for tally in tallies.values()) / duration_s,
        on_time_per_s_by_class={
            name: tally["on_time"] / duration_s for name, tally in tallies.items()
        },
        is_void=bool(run["void_reasons"]),
        violation_count=run["violations"]["total"],
    )


def measure_point(arguments: argparse.Namespace, scale: float) -> SweepPoint:
    report_file = arguments.report_directory / f"{arguments.workload.stem}-{scale:g}.json"
    if not (arguments.reuse_reports and report_file.exists()):
        command = [arguments.bench, "run", arguments.workload, "--runs", "1"]
        command += ["--storm-scale", str(scale), "--report", report_file]
        result = subprocess.run(
            command + arguments.bench_arguments, stdout=subprocess.PIPE, text=True, check=False
        )
        if result.returncode not in REPORTED_EXIT_CODES:
            sys.exit(f"{result.stdout}scale {scale:g}: exit code {result.returncode}")
    point = read_point(report_file)
    print(
        f"scale {scale:g}: {point.offered_per_s:.0f}/s offered, {point.on_time_per_s:.0f}/s on "
        f"time, {point.violation_count} violations{', void' if point.is_void else ''}",
        flush=True,
    )
    return point


def plot_points(points: list[SweepPoint], title: str, output_file: Path) -> None:
    figure = Figure(figsize=(8, 5), layout="constrained")
    axes = figure.add_subplot()
    offered = [point.offered_per_s for point in points]
    on_time = [point.on_time_per_s for point in points]
    axes.plot([0, max(on_time)], [0, max(on_time)], ":", color="gray", label="all on time")
    axes.plot(offered, on_time, "o-", color="black", label="all classes")
    for name in points[0].on_time_per_s_by_class:
        rates = [point.on_time_per_s_by_class[name] for point in points]
        axes.plot(offered, rates, ".-", label=name)
    invalid = [point for point in points if point.is_void or point.violation_count > 0]
    if invalid:
        axes.plot(
            [point.offered_per_s for point in invalid],
            [point.on_time_per_s for point in invalid],
            "rx",
            markersize=12,
            label="void run or violation",
        )
    axes.set(title=title, xlabel="Offered actions/s", ylabel="On-time commits/s")
    axes.set(xlim=(0, None), ylim=(0, None))
    axes.xaxis.set_major_formatter(EngFormatter())
    axes.yaxis.set_major_formatter(EngFormatter())
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left", bbox_to_anchor=(1, 1))
    figure.savefig(output_file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("bench_arguments", nargs="*")
    parser.add_argument("--scales", type=float, nargs="+", default=[0.5, 1, 2, 4])
    parser.add_argument("--output", type=Path, default=Path("load-sweep.svg"))
    parser.add_argument("--bench", type=Path, default=Path("build/bin/firmdb-bench"))
    parser.add_argument("--report-directory", type=Path, default=Path("build/load-sweep"))
    parser.add_argument(
        "--reuse-reports", action="store_true", help="run only the scales that have no report"
    )
    arguments = parser.parse_intermixed_args()
    arguments.report_directory.mkdir(parents=True, exist_ok=True)
    points = [measure_point(arguments, scale) for scale in sorted(arguments.scales)]
    plot_points(points, arguments.workload.name, arguments.output)


if __name__ == "__main__":
    main()
