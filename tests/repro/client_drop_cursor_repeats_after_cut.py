"""Every request is idempotent, and a cursor misses no record without a gap.

Trigger: the link between a client and its leader is cut for a moment. Meanwhile the client resets its cursor through a
follower: drop_cursor returns, and follow_changes creates the cursor again. Then the link is repaired.
Expected: the new cursor exists, and a restarted actuator gets the command that is written next.
Got: the direct copy of the drop arrives after the repair, as a request of another connection, and deletes the new
cursor. The next subscription creates one at the stream's end, and the command is skipped without a gap.
Control: the client is cut from a follower instead.
"""

import contextlib
import subprocess
import time

from harness import Case, PromiseBroken, run_case

ROUND_COUNT = 3


def cut_clients(port: int) -> None:
    script = (
        "add table inet cuts\nadd chain inet cuts input { type filter hook input priority 0; }\n"
        f"add rule inet cuts input udp sport {port} udp dport != 7400-7600 drop\n"
        f"add rule inet cuts input udp sport != 7400-7600 udp dport {port} drop\n"
    )
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def check_resets(case: Case) -> None:
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    for index in range(ROUND_COUNT):
        client.follow_changes(cursor="bay").close()
        leader = cluster.find_leader(0)
        follower = next(node for node in cluster.nodes if node != leader)
        cut_clients(cluster.get_port(follower if case.is_control else leader))
        start_time = time.monotonic()
        client.drop_cursor("bay")
        with contextlib.suppress(case.firmdb.StreamSilenceError):
            client.follow_changes(cursor="bay").close()
        is_created = bool(client.execute_sql("SELECT name FROM firmdb_cursors").rows)
        cluster.repair_links()
        cut_seconds = time.monotonic() - start_time
        time.sleep(1)
        client.execute_sql("INSERT INTO command VALUES (0, $1)", [index])
        time.sleep(0.2)
        with client.follow_changes(cursor="bay", raise_on_silence=False) as changes:
            if is_created and changes.read_record(2) is None:
                raise PromiseBroken(
                    f"round {index}, after a cut of {cut_seconds:.2f} s: the new cursor vanished, "
                    "and its command was skipped without a gap"
                )


run_case(check_resets)
