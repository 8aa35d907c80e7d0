"""A lagging follower catches up, so that a running majority keeps the shard available.

Trigger: the links of one replica carry 5 Mbit/s with a queue of 128 KiB, as they may with `nearest_sites`. One
transaction writes 900 KB, which such a link transfers in 1.5 s. The site is idle otherwise. After 20 s, the leader
crashes.
Expected: the follower has caught up, and the two remaining replicas commit.
Got: it never receives that entry, and the site stops. A message expires after its transfer time at 1 MiB/s, and
each retransmission starts again at its first byte.
Control: the links carry 20 Mbit/s.
"""

import base64
import itertools
import os
import subprocess
import time

from harness import Case, Cluster, PromiseBroken, run_case, wait_until

REMOTE_NODE = (0, 2)


def limit_remote_links(cluster: Cluster, rate: str) -> None:
    commands = ["qdisc add dev lo root handle 1: htb"]
    links = [link for link in itertools.permutations(cluster.nodes, 2) if REMOTE_NODE in link]
    for number, (source, destination) in enumerate(links, 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{number} htb rate {rate} quantum 1500",
            f"qdisc add dev lo parent 1:{number} bfifo limit 131072",
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {cluster.get_port(source)} 0xffff "
            f"match ip dport {cluster.get_port(destination)} 0xffff flowid 1:{number}",
        ]
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def check_catch_up(case: Case) -> None:
    cluster = case.create_cluster(site_count=1)
    limit_remote_links(cluster, "20mbit" if case.is_control else "5mbit")
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    cluster.run_command("transfer-leadership", "--site", "0", "--to", "0")
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE TABLE t (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    keys = itertools.count()

    def insert_rows(row_count: int, byte_count: int) -> bool:
        values = ", ".join(f"(0, {next(keys)}, ${index + 1})" for index in range(row_count))
        bodies = [base64.b64encode(os.urandom(byte_count * 3 // 4)).decode() for _ in range(row_count)]
        try:
            client.execute_sql(f"INSERT INTO t VALUES {values}", bodies, timeout=2, criticality=15)
        except case.firmdb.Error:
            return False
        return True

    assert wait_until(lambda: insert_rows(15, 60000), 10)
    time.sleep(20)
    status = cluster.run_command("status").stdout
    cluster.kill_nodes(cluster.find_leader(0))
    if not wait_until(lambda: insert_rows(1, 4), 20):
        raise PromiseBroken(f"two replicas run, but commit nothing for 20 s. The status before the crash:\n{status}")


run_case(check_catch_up)
