"""A replica with an empty disk catches up from the leader's checkpoint.

Trigger: a batch job commits 270,000 small transactions that all have one deadline, 50 s after its start. The site
writes a checkpoint before that deadline. Later, a follower's disk is replaced.
Expected: the follower catches up within seconds.
Got: it stays `recovering` for as long as the leader keeps that checkpoint. All ids with a deadline in the same 16
ms are one snapshot item, so its chunk exceeds the 4 MiB of a message, and the transport drops it without an error.
Control: each transaction has its own deadline, 50 s after its own start.
"""

import concurrent.futures
import multiprocessing
import os
import shutil
import time

from harness import Case, Cluster, PromiseBroken, run_case

TRANSACTION_COUNT = 270_000
PROCESS_COUNT = 3
THREAD_COUNT = 40
BATCH_SECONDS = 50


def run_batch(cluster: Cluster, case: Case, deadline: float) -> None:
    client = cluster.connect_client()

    def commit_share(_: int) -> None:
        remaining_count = TRANSACTION_COUNT // (PROCESS_COUNT * THREAD_COUNT)
        while remaining_count > 0:
            assert time.monotonic() < deadline - 5, "this machine is too slow"
            try:
                client.call_procedure(
                    "add_one", timeout=BATCH_SECONDS if case.is_control else deadline - time.monotonic()
                )
                remaining_count -= 1
            except case.firmdb.RefusedError:
                time.sleep(0.01)

    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(commit_share, range(THREAD_COUNT)))


def check_catch_up(case: Case) -> None:
    cluster = case.start_cluster(site_count=1)
    deadline = time.monotonic() + BATCH_SECONDS
    cluster.run_command(
        "sql",
        "-c",
        """
        CREATE TABLE t (site int, id int, n bigint, body text, PRIMARY KEY (site, id)) WITH (site_column = site);
        CREATE PROCEDURE add_one() LANGUAGE plpgsql AS $$ BEGIN UPDATE t SET n = n + 1 WHERE site = 0 AND id = 0;
    END $$;
        """,
    ).check_returncode()
    cluster.run_command("sql", "-c", "INSERT INTO t VALUES (0, 0, 0, ''), (0, 1, 0, '')").check_returncode()
    workers = [
        multiprocessing.get_context("fork").Process(target=run_batch, args=(cluster, case, deadline))
        for _ in range(PROCESS_COUNT)
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert all(worker.exitcode == 0 for worker in workers)

    batch_end = time.time()

    def has_new_checkpoint(node: tuple) -> bool:
        return any(
            path.stat().st_mtime > batch_end + 2 for path in cluster.get_data_directory(node).glob("*.checkpoint")
        )

    time.sleep(2)
    with cluster.connect_client() as client:
        while not all(map(has_new_checkpoint, cluster.nodes)):
            assert time.monotonic() < deadline, "no checkpoint before the deadline"
            client.execute_sql("UPDATE t SET body = $1 WHERE site = 0 AND id = 1", [os.urandom(30000).hex()])
    time.sleep(4)

    follower = next(node for node, role in cluster.get_roles().items() if role == "follower")
    cluster.kill_nodes(follower)
    shutil.rmtree(cluster.get_data_directory(follower))
    cluster.start_nodes(follower)
    if not cluster.wait_until_healthy(90 if "--long-wait" in case.arguments else 20):
        raise PromiseBroken(f"node {follower} has not caught up: {cluster.get_roles()}")


run_case(check_catch_up)
