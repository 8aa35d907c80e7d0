"""Every request is idempotent, and a cursor misses no record without a gap.

Trigger: under 25% packet loss, an actuator acknowledges a record. After that call has returned,
it rewinds its cursor in the only documented way: drop_cursor, then a subscription with
start_sequence.
Expected: the new cursor stays at start_sequence, because nothing was acknowledged to it.
Got: a late copy of the old acknowledgement moves it, and the next subscription skips the records.
Control: the same loop without loss.
"""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Case, PromiseBroken, run_case

ACTUATOR_COUNT = 24
RECORD_COUNT = 5


def check_rewinds(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    clients = [cluster.connect_client() for _ in range(ACTUATOR_COUNT)]
    clients[0].apply_definitions(
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    for index in range(RECORD_COUNT):
        clients[0].execute_sql("INSERT INTO command VALUES (0, $1)", [index])
    with clients[0].follow_changes(start_sequence=0) as changes:
        records = [next(changes) for _ in range(RECORD_COUNT)]
    first_sequence = records[0].sequence
    if not case.is_control:
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input="""
            add table inet cuts
            add chain inet cuts input { type filter hook input priority 0; }
            add rule inet cuts input numgen random mod 100 < 25 drop
        """,
        )
    end_time = time.monotonic() + (10 if case.is_control else 60)
    moved_cursors: list[str] = []
    rewind_counts = [0] * ACTUATOR_COUNT

    def rewind_cursor(index: int) -> None:
        client, name = clients[index], f"bay{index}"
        while not moved_cursors and time.monotonic() < end_time:
            with contextlib.suppress(case.firmdb.Error):
                with client.follow_changes(start_sequence=first_sequence, cursor=name) as stream:
                    stream.acknowledge(records[-1])
                client.drop_cursor(name)
                client.follow_changes(start_sequence=first_sequence, cursor=name).close()
                rewind_counts[index] += 1
                time.sleep(0.1)
                rows = client.execute_sql("SELECT next_sequence FROM firmdb_cursors WHERE name = $1", [name]).rows
                if rows and rows[0][0] != first_sequence:
                    moved_cursors.append(name)
                    return

    list(ThreadPoolExecutor(ACTUATOR_COUNT).map(rewind_cursor, range(ACTUATOR_COUNT)))
    cluster.repair_links()
    for name in moved_cursors:
        stream = clients[0].follow_changes(cursor=name, raise_on_silence=False)
        if stream.start_sequence != first_sequence:
            raise PromiseBroken(
                f"cursor {name} skipped {stream.start_sequence - first_sequence} unacknowledged "
                f"records without a gap, after {sum(rewind_counts)} rewinds"
            )
    return f"{sum(rewind_counts)} rewinds"


run_case(check_rewinds)
