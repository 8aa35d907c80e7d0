"""With five replicas, two wrong clocks become the site's time while one correct replica is paused.

Trigger: the clocks of replicas 0 and 1 are 10 s behind; the other three are correct. Replica 4 is paused, replica 0
restarts, and it then becomes the leader. Needs Debian's libfaketime.
Expected: site time stays correct, because a majority of the clocks is. A sample that is 10 s old is ignored.
Got: the restarted replica counts the silent one as having its own wrong time. As leader, it commits a read of that
sample although valid_for is 2 s, and rejects current samples as being in the future.
Control: replica 4 is not paused.
"""

import glob
import signal
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from harness import PromiseBroken, run_case

LAG_SECONDS = 10
SCHEMA = """
CREATE TABLE flow (site integer, id integer, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
"""


def check_promise(case):
    environment = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": f"-{LAG_SECONDS}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    cluster = case.create_cluster(site_count=1, replica_count=5)
    cluster.start_nodes(*cluster.nodes[2:])
    cluster.start_nodes(*cluster.nodes[:2], environment=environment)
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    if not case.is_control:
        cluster.signal_nodes(signal.SIGSTOP, (0, 4))
    cluster.kill_nodes((0, 0))
    cluster.start_nodes((0, 0), environment=environment)
    time.sleep(3)
    for process in cluster.children:
        for name in (f"faketime_shm_{process.pid}", f"sem.faketime_sem_{process.pid}"):
            Path("/dev/shm", name).unlink(missing_ok=True)
    cluster.run_command("transfer-leadership", "--site", "0", "--to", "0")
    time.sleep(1)
    try:
        now = datetime.now(UTC)
        result = client.publish_readings("flow", [(0, 1, now - timedelta(seconds=LAG_SECONDS + 0.1)), (0, 2, now)])
    except case.firmdb.PublishError as error:
        result = error
    rows = client.execute_sql("SELECT id FROM flow WHERE is_fresh(sampled_at)").rows
    summary = f"leader {cluster.find_leader(0)}; fresh sensors (1 is 10 s old, 2 is new): {rows}; {result}"
    if (1,) in rows:
        raise PromiseBroken(summary)
    return summary


run_case(check_promise)
