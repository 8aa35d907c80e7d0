"""The changes of a critical commit reach the change stream many seconds late behind a minor bulk load.

docs/rules.md: "A change appears once no undecided write to the same row could precede it."
docs/promises.md: intents are released by the deadline + 20 ms (P2), and less critical work delays critical work for a
bounded time. The brief forbids priority inversion. Actuators follow the change stream.

Trigger: for 12 s, four threads upsert a forecast table at criticality 0, in transactions of 2,000 rows, with default
settings.
The load ends. A transaction of criticality 15 with a deadline of 1 s then opens 1,000 breakers in another table, and
commits.
Expected: all its changes are on the change stream by its deadline; this script allows 2 s more.
Got: 488 of them come 10 s or more later. The writes of a wide transaction beyond its first 512 wait in one queue, in
order of arrival, behind millions of acknowledged writes of the load. Nothing bounds that queue.
Control: the load's transactions have 500 rows.
"""

import time

from checkers.storage_support import BULK_SCHEMA, run_bulk_load
from harness import PromiseBroken, run_case

LOAD_SECONDS = 12
BREAKER_COUNT = 1000
TIMEOUT_SECONDS = 1
MAX_DELAY_SECONDS = TIMEOUT_SECONDS + 2
SCHEMA = "CREATE TABLE breaker (site int, id int, is_open boolean, PRIMARY KEY (site, id)) WITH (site_column = site);"


def check_changes(case):
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(BULK_SCHEMA + SCHEMA)
    client.execute_sql(
        "INSERT INTO breaker SELECT 0, id, false FROM unnest($1::int[]) AS ids(id)", [list(range(BREAKER_COUNT))]
    )
    unapplied_count = run_bulk_load(case, client, 500 if case.is_control else 2000, LOAD_SECONDS)

    actuator = cluster.connect_client()
    with actuator.follow_changes(0, cursor="actuator", tables="breaker", raise_on_silence=False) as stream:
        start_time, delays = time.monotonic(), []
        client.execute_sql("UPDATE breaker SET is_open = true WHERE site = 0", timeout=TIMEOUT_SECONDS, criticality=15)
        commit_seconds = time.monotonic() - start_time
        while len(delays) < BREAKER_COUNT and time.monotonic() < start_time + 60:
            if stream.read_record(0.1) is not None:
                delays.append(time.monotonic() - start_time)
    late_count = BREAKER_COUNT - sum(delay <= MAX_DELAY_SECONDS for delay in delays)
    summary = (
        f"the shed committed after {commit_seconds:.3f} s behind {unapplied_count} unapplied writes; "
        f"{late_count} of its {BREAKER_COUNT} changes were late, "
        f"and the last came after {max(delays, default=60):.1f} s"
    )
    if late_count > 0:
        raise PromiseBroken(summary)
    return summary


if __name__ == "__main__":
    run_case(check_changes)
