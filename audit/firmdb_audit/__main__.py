"""Audits a local cluster under faults. Exits with 0 only if every run passes."""

import argparse
import dataclasses
import json
import os
import secrets
import shlex
import shutil
import sys
import tempfile
from pathlib import Path

from firmdb_audit.cpus import assign_cpus, read_steal_seconds
from firmdb_audit.faults import FAULT_KINDS, MAINTENANCE_FAULT_KINDS, REPLICA_FAULT_KINDS
from firmdb_audit.recovery import RECOVERY_SOURCES
from firmdb_audit.report import report_history
from firmdb_audit.runner import RunOptions, record_history
from firmdb_audit.worker_group import WorkerError

_PLACEMENTS = ("same_site", "nearest_sites")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit/run.sh", description=__doc__)
    add_option = parser.add_argument
    add_option("--server", type=Path, required=True, help="the firmdb program; run.sh sets it")
    add_option("--sites", type=int, default=5, help="at least 3, and at least --replicas")
    add_option("--replicas", type=int, nargs="+", choices=(1, 3, 5), default=(3, 5))
    add_option("--shards", type=int, nargs="+", default=[], help="counts of sites 0, 1 and so on")
    add_option("--placements", nargs="+", choices=_PLACEMENTS, default=_PLACEMENTS)
    add_option("--faults", nargs="+", choices=FAULT_KINDS, default=FAULT_KINDS)
    add_option("--rounds", type=int, default=2, help="how often a run injects each fault")
    add_option("--seed", type=int, help="default: a fresh seed for each run")
    add_option("--first-port", type=int, help="first UDP port of the nodes; default: free ports")
    add_option("--data-directory", help="parent of a run's directory, which a failed run keeps")
    add_option("--safety-only", action="store_true", help="skip the timing checks")
    add_option("--storm", default="", help="arguments of a concurrent `firmdb-bench run`, quoted")
    add_option(
        "--storm-rates",
        type=int,
        nargs=2,
        default=(200_000, 50_000),
        metavar=("READINGS", "ACTIONS"),
        help="what --storm offers in each second; default: 200000 50000",
    )
    add_option(
        "--upgrade-to",
        type=Path,
        help="kill every node under load, and continue the run with this build directory",
    )
    add_option(
        "--next-server",
        type=Path,
        help="mix nodes of this program, such as build/tests/firmdb-next, and finalize its version",
    )
    add_option(
        "--recover-from",
        nargs="+",
        choices=RECOVERY_SOURCES,
        default=[],
        help="first destroy a site under load and recover it, once from each of these sources",
    )
    arguments = parser.parse_args()
    if arguments.upgrade_to and (
        arguments.shards or arguments.next_server or arguments.recover_from
    ):
        parser.error("--upgrade-to excludes --shards, --next-server and --recover-from")
    if arguments.sites < max(arguments.replicas):
        parser.error(f"--sites {arguments.sites} is less than --replicas {max(arguments.replicas)}")
    return arguments


def run_audit(arguments: argparse.Namespace, replica_count: int, placement: str) -> bool:
    seed = secrets.randbits(32) if arguments.seed is None else arguments.seed
    directory = Path(tempfile.mkdtemp(prefix="firmdb-audit-", dir=arguments.data_directory))
    print(
        f"--sites {arguments.sites} --replicas {replica_count} --placements {placement} "
        f"--seed {seed} in {directory}",
        flush=True,
    )
    excluded_faults = [*(REPLICA_FAULT_KINDS if replica_count == 1 else ())]
    excluded_faults += MAINTENANCE_FAULT_KINDS if arguments.upgrade_to else ()
    options = RunOptions(
        server=arguments.server,
        cpus=assign_cpus(sorted(os.sched_getaffinity(0))),
        site_count=arguments.sites,
        replica_count=replica_count,
        placement=placement,
        first_port=arguments.first_port,
        faults=[kind for kind in arguments.faults if kind not in excluded_faults],
        round_count=arguments.rounds,
        storm_arguments=shlex.split(arguments.storm),
        upgraded_build=arguments.upgrade_to and arguments.upgrade_to.resolve(),
        shard_counts=arguments.shards,
        next_server=arguments.next_server and arguments.next_server.resolve(),
        recovery_sources=arguments.recover_from,
        is_safety_only=arguments.safety_only,
    )
    initial_steal_seconds = read_steal_seconds()
    try:
        history = record_history(options, seed, directory.resolve())
    except WorkerError as error:
        print(f"FAIL: worker {error}", flush=True)
        return False
    print(f"  {read_steal_seconds() - initial_steal_seconds:.1f} s of steal time")
    history.planned_storm_rates = tuple(arguments.storm_rates)
    has_passed = report_history(history, arguments.safety_only)
    if has_passed:
        shutil.rmtree(directory)
    else:
        (directory / "history.json").write_text(
            json.dumps(dataclasses.asdict(history), default=str)
        )
    return has_passed


def main() -> int:
    arguments = parse_arguments()
    results = [
        run_audit(arguments, replica_count, placement)
        for replica_count in arguments.replicas
        for placement in arguments.placements
    ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
