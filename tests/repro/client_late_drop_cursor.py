"""Every request is idempotent, and a cursor misses no record without a gap.

Trigger: under 35% packet loss, actuators reset their cursors: drop_cursor returns, and follow_changes creates it
again.
Expected: the new cursor exists, and a restarted actuator gets the command that is written next.
Got: a late copy of the drop deletes the new cursor. The next subscription creates one at the stream's end, and
the command is skipped without a gap.
Control: the same loop without loss.
"""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import PromiseBroken, run_case

ACTUATOR_COUNT = 24


def check_resets(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    clients = [cluster.connect_client() for _ in range(ACTUATOR_COUNT)]
    clients[0].apply_definitions("CREATE TABLE command (site int PRIMARY KEY) WITH (site_column = site)")
    if not case.is_control:
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input="""
            add table inet cuts
            add chain inet cuts input { type filter hook input priority 0; }
            add rule inet cuts input numgen random mod 100 < 35 drop
        """,
        )
    end_time, lost_cursors = time.monotonic() + 30, []

    def reset_cursor(index):
        client, name = clients[index], f"bay{index}"
        for _ in range(1000):
            # One is not enough, because a late copy of its subscription may create it again.
            if len(lost_cursors) >= 6 or time.monotonic() > end_time:
                return
            with contextlib.suppress(case.firmdb.StreamSilenceError):
                client.drop_cursor(name)
                client.follow_changes(cursor=name).close()
                if not client.execute_sql("SELECT name FROM firmdb_cursors WHERE name = $1", [name], timeout=20).rows:
                    lost_cursors.append(name)

    list(ThreadPoolExecutor(ACTUATOR_COUNT).map(reset_cursor, range(ACTUATOR_COUNT)))
    cluster.repair_links()
    clients[0].execute_sql("INSERT INTO command VALUES (0)")
    for name in lost_cursors:
        if clients[0].follow_changes(cursor=name, raise_on_silence=False).read_record(3) is None:
            raise PromiseBroken(f"the new cursor {name} vanished, and its command was skipped without a gap")


run_case(check_resets)
