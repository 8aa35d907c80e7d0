"""Critical transactions that only wait do not get all other work of an almost idle site refused.

Trigger:  the node runs with --shared-cpus, as `firmdb up` starts it on a small machine, and shares its CPU with one
          busy process. A sensor has failed, and 40 calls of criticality 15 wait for its next sample. They use no CPU
          time. Another client makes 50 small writes of criticality 14 a second.
Expected: those commit.
Got:      they are refused with `overload` for as long as the calls wait.
Control:  20 calls wait.
"""

import collections
import contextlib
import os
import subprocess
import threading
import time
from datetime import UTC, datetime, timedelta

from harness import PromiseBroken, run_case, set_parent_death_signal

WRITE_COUNT = 150
SCHEMA = """
CREATE TABLE flow (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '20s');
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
"""


def check_writes(case):
    cluster = case.create_cluster(site_count=1, replica_count=1)
    node = cluster.processes[0, 0] = cluster.spawn_command("0.0", "node", "--node", "0.0", "--shared-cpus")
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.publish_readings("flow", [(0, 1, 1.0, datetime.now(UTC) - timedelta(seconds=19))])
    time.sleep(1.2)

    def read_flow():
        with contextlib.suppress(case.firmdb.Error):
            client.execute_sql("SELECT mw FROM flow WHERE site = 0 AND id = 1", timeout=15, criticality=15)

    for _ in range(20 if case.is_control else 40):
        threading.Thread(target=read_flow, daemon=True).start()
    cpus = sorted(os.sched_getaffinity(0))
    cpu = str(cpus[os.getpid() % len(cpus)])
    subprocess.run(["taskset", "-apc", cpu, str(node.pid)], stdout=subprocess.DEVNULL, check=True)
    command = ["taskset", "-c", cpu, "sh", "-c", "while :; do :; done"]
    cluster.children.append(subprocess.Popen(command, preexec_fn=set_parent_death_signal))
    time.sleep(1)
    counts = collections.Counter()
    for index in range(WRITE_COUNT):
        try:
            client.execute_sql("INSERT INTO command VALUES (0, $1)", [index], timeout=1, criticality=14)
            counts["committed"] += 1
        except case.firmdb.Error as error:
            counts[error.reason] += 1
        time.sleep(0.02)
    if counts["overload"] > WRITE_COUNT / 10:
        raise PromiseBroken(f"outcomes of the writes: {dict(counts)}")
    return dict(counts)


run_case(check_writes)
