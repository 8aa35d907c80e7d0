"""Common code of the stress scripts."""

import contextlib
import itertools
import os
import signal
import threading
import time
from pathlib import Path

import harness


def read_resident_bytes(process_id):
    return int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


@contextlib.contextmanager
def stall_processes(process_ids, stall_seconds, run_seconds):
    """Stops and continues the child processes `process_ids` together, periodically, until the block ends."""
    is_finished = threading.Event()

    def run_cycles():
        while not is_finished.is_set():
            for signal_number, seconds in ((signal.SIGSTOP, stall_seconds), (signal.SIGCONT, run_seconds)):
                for process_id in process_ids:
                    os.kill(process_id, signal_number)
                time.sleep(seconds)

    thread = threading.Thread(target=run_cycles)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def start_sharded_cluster(case, shard_counts, settings=""):
    """Starts one replica for each shard. `cluster.processes` is keyed by (site, shard index)."""
    cluster = case.create_cluster(site_count=len(shard_counts), replica_count=1)
    ports = itertools.count(harness.FIRST_PORT)
    text = 'name = "repro"\n'
    for shard_count in shard_counts:
        text += "[[sites]]\nshards = [" + ", ".join(f'[":{next(ports)}"]' for _ in range(shard_count)) + "]\n"
    cluster.file.write_text(
        text
        + "[process]\npin_leaders = false\nprefault_heap_bytes = 4096\npreallocated_log_bytes = 4194304\n"
        + settings
    )
    cluster.run_command("credentials", "init").check_returncode()
    for site, shard_count in enumerate(shard_counts):
        for index in range(shard_count):
            name = f"{site}-{index}.0" if index else f"{site}.0"
            cluster.processes[site, index] = cluster.spawn_command(f"{site}.{index}", "node", "--node", name)
    if not harness.wait_until(lambda: cluster.run_command("status", "--timeout-ms", "400").returncode == 0, 60):
        raise TimeoutError("the cluster did not start")
    time.sleep(1)
    return cluster
