"""A running majority keeps a site available, but datagrams for dead hosts can fill a node's only send buffer.

Linux queues up to unres_qlen_bytes (212,992) for each neighbor that does not answer ARP, and charges them to the
socket.
Trigger: five replicas share one subnet, and two followers' hosts lose power.
The nodes have the send buffer that Debian 12's default net.core.wmem_max allows.
Expected: the three remaining replicas keep committing.
Got: sendmmsg fails with EAGAIN for every peer, including the live ones, in each ARP cycle of 3 s.
Control: the same failure with the 4 MiB of docs/installation.md#tuning-the-machines.
Arguments: the replica count (5), and the number of subscribers whose hosts lose power too (0). `3 4` also fails.
REACHABLE_TIME_MS=30000 selects the default ARP timer, which is random, so a run can then miss the fault.
"""

import os
import re
import socket
import subprocess
import time
from pathlib import Path

from harness import PromiseBroken, run_case
from support import (
    DEFAULT_SOCKET_BUFFER_BYTES,
    LONG_TIMEOUTS,
    Host,
    get_term,
    read_snmp_counter,
    replace_hosts,
    run_ip,
    set_socket_buffer,
)

SCHEMA = "CREATE TABLE breaker (site integer PRIMARY KEY, trip_count bigint, note text) WITH (site_column = site);"


def add_host(index):
    host = Host()
    run_ip(f"link add port{index} type veth peer name eth0 netns {host.path}", f"link set port{index} master lan up")
    with host.enter_namespace():
        run_ip(f"address add 10.0.0.{index}/24 dev eth0", "link set eth0 up")
        # The default of 30 s lets a neighbor entry expire at a random time of up to 45 s after the failure.
        Path("/proc/sys/net/ipv4/neigh/eth0/base_reachable_time_ms").write_text(
            os.environ.get("REACHABLE_TIME_MS", "1000")
        )
    return host


def read_send_queue_bytes():
    output = subprocess.run(["ss", "-uanm"], capture_output=True, text=True, check=True).stdout
    return max(map(int, re.findall(r",t(\d+),", output)))


def count_elections(cluster):
    """Excludes handovers for lack of CPU time, which a busy machine also causes in the control."""
    return get_term(cluster) - sum(cluster.read_log(node).count('"cause":"cpu_starved"') for node in cluster.nodes)


def check_commits(case):
    replica_count, subscriber_count = map(int, case.arguments or [5, 0])
    run_ip("link add lan type bridge", "address add 10.0.0.200/24 dev lan", "link set lan address 02:00:00:00:00:01 up")
    cluster = case.create_cluster(site_count=1, replica_count=replica_count, settings=LONG_TIMEOUTS)
    hosts = {node: add_host(1 + node[1]) for node in cluster.nodes}
    replace_hosts(cluster, {node: f"10.0.0.{1 + node[1]}" for node in cluster.nodes})
    for node, host in hosts.items():
        with host.enter_namespace():
            cluster.start_nodes(node)
    assert cluster.wait_until_healthy()
    if not case.is_control:
        for process in cluster.processes.values():
            set_socket_buffer(process, socket.SO_SNDBUF, DEFAULT_SOCKET_BUFFER_BYTES)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0, '')")
    subscribers = []
    for index in range(subscriber_count):
        with add_host(100 + index).enter_namespace():
            subscribers.append(cluster.connect_client().follow_changes(raise_on_silence=False))
    leader = cluster.find_leader(0)
    dead_nodes = [node for node in cluster.nodes if node != leader][: replica_count // 2]
    first_count = count_elections(cluster)
    for index in [1 + node[1] for node in dead_nodes] + [100 + index for index in range(subscriber_count)]:
        run_ip(f"link set port{index} down")
    cluster.kill_nodes(*dead_nodes)
    failures, call_count, max_seconds, max_queue_bytes, end_time = [], 0, 0, 0, time.monotonic() + 30
    while (start_time := time.monotonic()) < end_time:
        call_count += 1
        try:
            client.execute_sql(
                "UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0", timeout=0.6, criticality=15
            )
        except case.firmdb.Error as error:
            failures.append(type(error).__name__)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
        if call_count % 10 == 0:
            with hosts[leader].enter_namespace():
                max_queue_bytes = max(max_queue_bytes, read_send_queue_bytes())
        time.sleep(0.02)
    error_count = 0
    for host in hosts.values():
        with host.enter_namespace():
            error_count += read_snmp_counter("Udp", "SndbufErrors")
    election_count = count_elections(cluster) - first_count
    summary = (
        f"{len(failures)} of {call_count} calls failed {sorted(set(failures))}, slowest {max_seconds * 1000:.0f} ms, "
        f"{election_count} elections, leader's send queue up to {max_queue_bytes} bytes, "
        f"SndbufErrors {error_count}"
    )
    if error_count > 0 and (failures or election_count > 0):
        raise PromiseBroken(summary)
    return summary


run_case(check_commits)
