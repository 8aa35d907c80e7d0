#!/usr/bin/python3
"""Trip lines of a MATPOWER case, and let a FirmDB rule clear the overloads.

Exit code: 0 all overloads cleared, 3 some remain, 1 or 2 an error.
"""

import argparse
import os
import sys
from dataclasses import replace
from datetime import timedelta
from pathlib import Path

import numpy as np
from database import install_study
from matpower import Case, CaseError, load_case
from planning import Study, study_case
from plot import save_plot
from simulation import Recording, run_simulation

import firmdb


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    cluster_file = os.environ.get("FIRMDB_CLUSTER", "firmdb-data/cluster.toml")
    parser.add_argument("case", type=Path, help="MATPOWER case file (.m)")
    parser.add_argument("--cluster", default=cluster_file, help="cluster file (%(default)s)")
    parser.add_argument("--plot", type=Path, default="overloads.png", help="output (%(default)s)")
    parser.add_argument(
        "--trip", type=int, action="append", default=[], help="row of mpc.branch to trip, from 1"
    )
    parser.add_argument(
        "--trip-count", type=int, default=4, help="lines to choose without --trip (%(default)s)"
    )
    parser.add_argument(
        "--timeout", type=float, default=5, help="seconds for an overload to clear (%(default)s)"
    )
    parser.add_argument("--rating-scale", type=float, default=1, help="factor for RATE_A (1)")
    parser.add_argument("--dry-run", action="store_true", help="print the study; needs no cluster")
    arguments = parser.parse_args()
    if arguments.trip_count < 1 or not (arguments.timeout > 0 and arguments.rating_scale > 0):
        parser.error("--trip-count, --timeout and --rating-scale must be positive")
    if arguments.plot.suffix.lower() not in (".png", ".svg", ".pdf"):
        parser.error(f"--plot {arguments.plot} must end in .png, .svg or .pdf")
    return arguments


def print_study(case: Case, study: Study) -> None:
    print(f"{len(case.bus_number)} buses, {len(case.from_bus)} lines, {case.load_mw.sum():.1f} MW")
    print("Lines to trip:", ", ".join(str(line + 1) for line in study.trips))
    for line, plan in study.plans.items():
        if plan:
            shed_mw = sum(plan.values()) / 1000
            print(f"Plan for line {line + 1}: shed {shed_mw:.1f} MW in {len(plan)} step(s)")


def report_result(recording: Recording) -> int:
    """Print the actions and the totals, and return the exit code."""
    for action in recording.actions:
        latency_ms = (action.decided_at - action.event_time) / timedelta(milliseconds=1)
        print(
            f"{action.transaction_id} {action.procedure}{action.arguments}: {action.status} "
            f"{latency_ms:.1f} ms after the reading, criticality {action.criticality}"
        )
    if recording.lost_reading_count > 0:
        print(f"Readings not accepted: {recording.lost_reading_count}")
    is_overloaded = np.array(recording.loadings) > 1
    print(
        f"Overloaded lines: {is_overloaded.any(axis=0).sum()} during the run, "
        f"{is_overloaded[-1].sum()} at the end. Load shed: {recording.shed_mw[-1]:.1f} MW"
    )
    return 3 if is_overloaded[-1].any() else 0


def run_example(arguments: argparse.Namespace) -> int:
    case = load_case(arguments.case)
    case = replace(case, rating_mw=case.rating_mw * arguments.rating_scale)
    trips = [row - 1 for row in arguments.trip]
    if arguments.dry_run:
        print_study(case, study_case(case, 1, trips, arguments.trip_count))
        return 0
    with firmdb.Client(arguments.cluster) as client:
        study = study_case(case, client.site_count, trips, arguments.trip_count)
        print_study(case, study)
        install_study(client, case, study)
        recording = run_simulation(client, case, study, arguments.timeout)
    exit_code = report_result(recording)
    save_plot(recording, f"Overloads in {arguments.case.stem}", arguments.plot)
    print(f"Wrote {arguments.plot}")
    return exit_code


def main() -> None:
    arguments = parse_arguments()
    try:
        sys.exit(run_example(arguments))
    except CaseError as error:
        sys.exit(f"{arguments.case}: {error}")
    except (OSError, firmdb.Error) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
