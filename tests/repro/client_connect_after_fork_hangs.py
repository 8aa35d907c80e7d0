"""A forked process hangs for good in its own new Client, if the parent was connecting during the fork.

The manual says to connect again after fork(). A lock that a thread of the parent held stays locked in the child.
With the argument `restart`, the parent has no thread of its own, and its client reconnects to restarting nodes.
Control: the parent has no client.
"""

import os
import signal
import threading
import time

from harness import Case, PromiseBroken, run_case

RUN_SECONDS = 75
HANG_SECONDS = 20


def check_forks(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=3)
    end_time = time.monotonic() + RUN_SECONDS

    def use_cluster() -> None:
        while time.monotonic() < end_time:
            cluster.connect_client().execute_sql("SELECT 1")

    restarts_node = "restart" in case.arguments
    if restarts_node and not case.is_control:
        parent_client = cluster.connect_client()
        parent_client.execute_sql("SELECT 1")
    elif not case.is_control:
        threading.Thread(target=use_cluster, daemon=True).start()
    start_times: dict[int, float] = {}
    fork_count = 0
    try:
        while time.monotonic() < end_time or start_times:
            if time.monotonic() < end_time:
                process_id = os.fork()
                if process_id == 0:
                    try:
                        cluster.connect_client(request_timeout=2).execute_sql("SELECT 1", timeout=2)
                    finally:
                        os._exit(0)
                start_times[process_id] = time.monotonic()
                fork_count += 1
                if restarts_node and fork_count % 20 == 0:
                    cluster.kill_nodes((0, 2))
                    cluster.start_nodes((0, 2))
            time.sleep(0.03)
            for process_id, start_time in list(start_times.items()):
                if os.waitpid(process_id, os.WNOHANG)[0]:
                    del start_times[process_id]
                elif time.monotonic() > start_time + HANG_SECONDS:
                    raise PromiseBroken(f"a child with 2 s timeouts hung for {HANG_SECONDS} s")
    finally:
        for process_id in start_times:
            os.kill(process_id, signal.SIGKILL)
    return f"{fork_count} forks"


run_case(check_forks)
