"""The cluster and the workload's constants, shared by the writer of an archive and its test."""

import ctypes
import ipaddress
import os
import shutil
import subprocess
from pathlib import Path

import firmdb

SITES = range(3)
LINES = range(24)
INITIAL_BALANCE = 1_000_000
NOTE = "süd " + "x" * 2000


def write_cluster_file(
    directory: Path,
    checkpoint_log_bytes: int,
    extra: str = "",
    site_count: int = len(SITES),
    replica_count: int = 3,
) -> Path:
    # Concurrent test programs use different loopback addresses, so their ports cannot collide.
    host = ipaddress.IPv4Address("127.64.0.0") + os.getpid()
    sites = "".join(
        "[[sites]]\nreplicas = "
        f"{[f'{host}:{7400 + 3 * site + index}' for index in range(replica_count)]}\n"
        for site in range(site_count)
    )
    path = directory / "cluster.toml"
    path.write_text(f"""{sites}
        [replication]
        checkpoint_log_bytes = {checkpoint_log_bytes}
        heartbeat_interval_ms = 10
        min_election_timeout_ms = 200
        disk_stall_timeout_ms = 2000
        [process]
        pin_leaders = false
        preallocated_log_bytes = 4194304
        prefault_heap_bytes = 1048576
        {extra}
    """)
    return path


def update_birth_time(status_file: Path) -> None:
    """A status file names its own birth time, which unpacking has changed."""
    status, _, branches = status_file.read_text().splitlines()[0].split(" ", 2)
    birth_time = subprocess.check_output(["stat", "--printf=%.9W", status_file], text=True)
    line = f"{status} {birth_time if float(birth_time) else 'unknown'} {branches}"
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_hash.restype = ctypes.c_uint64
    checksum = compute_hash(line.encode(), ctypes.c_size_t(len(line)))
    status_file.write_text(f"{line}\n{checksum:016x}\n")


def unpack_data(archive: str, directory: Path) -> None:
    """Leaves the files like those of a cluster that has just stopped, and not like a copy."""
    shutil.unpack_archive(archive, directory)
    for segment in directory.rglob("*.segment"):
        segment.touch()
    for name in ("STATUS", "BRANCH"):
        for status_file in directory.rglob(name):
            update_birth_time(status_file)


def start_cluster(executable: str, cluster_file: Path) -> subprocess.Popen[str]:
    command = [executable, "up", "-C", str(cluster_file), "--gateway-port=0", "--dashboard-port=0"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    if not any(line.startswith("Ready") for line in process.stdout or ()):
        raise AssertionError(f"{command} exited before it was ready")
    return process


def summarize_record(record: firmdb.Change | firmdb.Outcome) -> str:
    detail = record.row if isinstance(record, firmdb.Change) else (record.status, record.reason)
    return f"{record.sequence} {record.transaction_id} {record.timestamp} {detail}"
