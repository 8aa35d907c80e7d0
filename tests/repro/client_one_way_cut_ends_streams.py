"""An open stream outlasts a cut link, and the client keeps resubscribing.

Trigger: 150 streams are open. For 3 s the leader's datagrams to the clients are lost, while theirs arrive.
Expected: every stream delivers the command that is written after the repair.
Got: each stream subscribes again through a follower while its direct subscription stays alive, so the site reaches
its 256 subscriptions and ends 44 streams for good.
Control: both directions are cut.
"""

import subprocess
import time
from collections import Counter

from harness import Case, expect_equal, run_case

STREAM_COUNT = 150


def check_streams(case: Case) -> None:
    cluster = case.start_cluster(site_count=1)
    clients = [cluster.connect_client() for _ in range(10)]
    clients[0].apply_definitions("CREATE TABLE command (site int PRIMARY KEY) WITH (site_column = site)")
    streams = [clients[index % 10].follow_changes(raise_on_silence=False) for index in range(STREAM_COUNT)]
    port = cluster.get_port(cluster.find_leader(0))
    script = (
        "add table inet cuts\nadd chain inet cuts input { type filter hook input priority 0; }\n"
        f"add rule inet cuts input udp sport {port} udp dport != 7400-7600 drop\n"
    )
    if case.is_control:
        script += f"add rule inet cuts input udp sport != 7400-7600 udp dport {port} drop\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    time.sleep(3)
    cluster.repair_links()
    time.sleep(2)
    clients[0].execute_sql("INSERT INTO command VALUES (0)")
    results: Counter[str] = Counter()
    for stream in streams:
        try:
            results["delivered" if stream.read_record(2) is not None else "no record"] += 1
        except case.firmdb.Error as error:
            results[str(error)] += 1
    expect_equal("results of the streams", dict(results), {"delivered": STREAM_COUNT})


run_case(check_streams)
