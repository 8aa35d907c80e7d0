"""docs/replication.md: a replica that was down, or has an empty disk, catches up from the leader's checkpoint.

Trigger: a batch job gives 270,000 small writes one deadline (timeout = end - now), and a checkpoint is written
before that deadline. A follower's disk is then replaced.
Expected: the follower catches up in seconds.
Got: it never does, because one chunk of the checkpoint exceeds the largest message. The site stays without
redundancy until its log has grown enough for another checkpoint.
Control: each write has a timeout of its own.
"""

import base64
import contextlib
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import PromiseBroken, run_case

THREAD_COUNT, WRITE_COUNT = 54, 270_000


def check_catch_up(case):
    cluster = case.start_cluster(
        site_count=1, replica_count=3, settings="[replication]\nmin_election_timeout_ms = 200\n"
    )
    client = cluster.connect_client()
    client.apply_definitions("""
        CREATE TABLE meter (site int, id int, total bigint, note text, PRIMARY KEY (site, id)) WITH (site_column =
    site);
        CREATE PROCEDURE add_one(n int) LANGUAGE plpgsql AS $$
            BEGIN UPDATE meter SET total = total + 1 WHERE site = 0 AND id = n; END $$;""")
    for index in range(THREAD_COUNT + 1):
        client.execute_sql("INSERT INTO meter VALUES (0, $1, 0)", [index])
    end_time = time.monotonic() + 59

    def write_batch(index):
        for _ in range(WRITE_COUNT // THREAD_COUNT):
            with contextlib.suppress(case.firmdb.RefusedError):
                client.call_procedure(
                    "add_one", [index], criticality=15, timeout=59 if case.is_control else end_time - time.monotonic()
                )

    list(ThreadPoolExecutor(THREAD_COUNT).map(write_batch, range(THREAD_COUNT)))
    # Other work fills the log, so that the site writes a checkpoint and truncates it.
    for _ in range(2000):
        client.execute_sql(
            "UPDATE meter SET note = $2 WHERE site = 0 AND id = $1",
            [THREAD_COUNT, base64.b64encode(os.urandom(45_000)).decode()],
        )
    if time.monotonic() > end_time - 3:
        raise TimeoutError("the machine is too slow for this batch")
    time.sleep(5)
    follower = min(set(cluster.nodes) - {cluster.find_leader(0)})
    cluster.kill_nodes(follower)
    shutil.rmtree(cluster.get_data_directory(follower))
    cluster.start_nodes(follower)
    start_time = time.monotonic()
    if not cluster.wait_until_healthy(30):
        raise PromiseBroken(f"30 s after the follower's start: {cluster.get_roles()}")
    return f"the follower caught up in {time.monotonic() - start_time:.1f} s"


run_case(check_catch_up)
