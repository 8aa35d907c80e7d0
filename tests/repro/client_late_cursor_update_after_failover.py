"""A cursor update that has returned is applied again by the next leader, so a cursor skips records without a gap.

Packets to a client are lost briefly, the leader changes, and the client's copy for the new leader is lost too.
The previous leader's reply then ends the call. The cursor is rewound, and the transport retransmits the copy.
The default form repeats an acknowledgement; with the argument `drop`, it repeats drop_cursor.
Control: the same losses without the leader change.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Case, expect_equal, run_case


def list_udp_ports() -> set[int]:
    tables = [Path("/proc/thread-self/net", name) for name in ("udp", "udp6")]
    lines = [line for table in tables if table.exists() for line in table.read_text().splitlines()[1:]]
    return {int(line.split()[1].split(":")[1], 16) for line in lines}


def drop_datagrams(*port_pairs: tuple[int, int]) -> None:
    script = "add table inet cuts\nadd chain inet cuts input { type filter hook input priority 0; }\n"
    script += "flush chain inet cuts input\n"
    for source, destination in port_pairs:
        script += f"add rule inet cuts input udp sport {source} udp dport {destination} drop\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def check_cursor(case: Case) -> None:
    cluster = case.start_cluster(site_count=1)
    operator = cluster.connect_client()
    operator.apply_definitions(
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    operator.execute_sql("INSERT INTO command VALUES (0, 1), (0, 2), (0, 3)")
    known_ports = list_udp_ports()
    actuator = cluster.connect_client()
    (port,) = list_udp_ports() - known_ports
    stream = actuator.follow_changes(start_sequence=0, cursor="bay", raise_on_silence=False)
    records = [next(stream) for _ in range(3)]
    leader = cluster.find_leader(0)
    successor = next(node for node in cluster.nodes if node != leader)
    reply_path, copy_path = (cluster.get_port(leader), port), (port, cluster.get_port(successor))

    executor = ThreadPoolExecutor()
    # The update is sent before the client can notice that the leader is silent.
    drop_datagrams(reply_path, copy_path)
    if "drop" in case.arguments:
        update = executor.submit(actuator.drop_cursor, "bay")
    else:
        update = executor.submit(stream.acknowledge, records[-1])
    time.sleep(0.02)
    if not case.is_control:
        cluster.run_command("transfer-leadership", "--site", "0", "--to", str(successor[1])).check_returncode()
    time.sleep(0.05)
    drop_datagrams(copy_path)
    update.result(3)

    operator.drop_cursor("bay")
    operator.follow_changes(start_sequence=0, cursor="bay").close()
    cluster.repair_links()
    time.sleep(2)
    with operator.follow_changes(cursor="bay", raise_on_silence=False) as resumed:
        expect_equal("unacknowledged records that the cursor skipped", resumed.start_sequence - records[0].sequence, 0)


run_case(check_cursor)
