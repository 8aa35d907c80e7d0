"""Work is shed lowest criticality first, and a client that reaches its home gets a definite answer.

Trigger: no fault. A role without privileges makes 510,000 failing calls at criticality 0 with a 60 s timeout within
that minute, and stops.
Expected: the site, now idle, commits an administrator's write at criticality 15.
Got: it drops every request that could write, without an answer, until those deadlines pass: outcome_unknown.
Control: the failing calls have a 2 s timeout.
"""

import contextlib
import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor

from harness import PromiseBroken, run_case

PROCESS_COUNT, THREAD_COUNT, CALL_COUNT = 2, 15, 510_000


def check_critical_write(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    cluster.run_command(
        "sql",
        "-c",
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);CREATE ROLE guest",
    ).check_returncode()
    cluster.run_command("credentials", "issue", "--role", "guest").check_returncode()
    end_time = time.monotonic() + 52

    def run_guest():
        guest = cluster.connect_client(role="guest")

        def make_calls(_):
            for _ in range(CALL_COUNT // PROCESS_COUNT // THREAD_COUNT):
                with contextlib.suppress(case.firmdb.Error):
                    guest.call_procedure("missing", timeout=2 if case.is_control else 60)

        list(ThreadPoolExecutor(THREAD_COUNT).map(make_calls, range(THREAD_COUNT)))

    guests = [multiprocessing.get_context("fork").Process(target=run_guest) for _ in range(PROCESS_COUNT)]
    for process in guests:
        process.start()
    client, failure_count = cluster.connect_client(), 0
    try:
        while any(process.is_alive() for process in guests):
            if time.monotonic() > end_time:
                raise TimeoutError("the machine is too slow for this case")
            time.sleep(0.2)
            try:
                client.execute_sql(
                    "INSERT INTO command VALUES (0, 1) ON CONFLICT DO NOTHING", timeout=1, criticality=15
                )
                failure_count = 0
            except case.firmdb.Error as error:
                if (failure_count := failure_count + 1) == 4:
                    raise PromiseBroken(
                        f"four critical writes in a row failed: {type(error).__name__}: {error}"
                    ) from None
    finally:
        for process in guests:
            process.kill()


run_case(check_critical_write)
