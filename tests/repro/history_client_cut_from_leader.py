"""A client that reaches both followers of its home, but not the leader, gets no service.

Promised: a client that reaches a majority of its home gets committed, aborted or refused.
Trigger: one link fails, between the client's machine and the leader's. All nodes reach each other.
Expected: no outcome_unknown, and service through the followers or after a handover.
Got: the calls in flight end as outcome_unknown, which get_outcome cannot resolve. Every later
call and reading fails until the repair, and `firmdb status` at another machine reports no problem.
Control: the client is cut from a follower instead.
"""

import subprocess
import threading
import time
from collections import Counter

from harness import Case, PromiseBroken, run_case

CUT_SECONDS = 8


def check_answers(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE meter (site integer PRIMARY KEY, kwh bigint) WITH (site_column = site)")
    client.execute_sql("INSERT INTO meter VALUES (0, 0), (1, 0)")
    leader = cluster.find_leader(0)
    follower = next(node for node in cluster.get_site_nodes(0) if node != leader)
    port = cluster.get_port(follower if case.is_control else leader)
    answers: list[tuple[float, str]] = []
    end_time = time.monotonic() + CUT_SECONDS + 1

    def repeat_call() -> None:
        while time.monotonic() < end_time:
            try:
                client.execute_sql("UPDATE meter SET kwh = kwh + 1 WHERE site IN (0, 1)", timeout=0.3, criticality=15)
                result = "committed"
            except case.firmdb.Error as error:
                result = type(error).__name__
            answers.append((time.monotonic(), result))
            time.sleep(0.005)

    threads = [threading.Thread(target=repeat_call) for _ in range(4)]
    for thread in threads:
        thread.start()
    time.sleep(1)
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=(
            "add table inet cuts\nadd chain inet cuts input { type filter hook input priority 0; }\n"
            f"add rule inet cuts input udp sport {port} udp dport != 7400-7600 drop\n"
            f"add rule inet cuts input udp sport != 7400-7600 udp dport {port} drop\n"
        ),
    )
    cut_time = time.monotonic()
    for thread in threads:
        thread.join()
    counts = Counter(result for answer_time, result in answers if answer_time > cut_time + 0.05)
    if counts["OutcomeUnknownError"] > 0 or counts["committed"] == 0:
        raise PromiseBroken(f"answers in the {CUT_SECONDS} s after the cut: {dict(counts)}")
    return str(dict(counts))


run_case(check_answers)
