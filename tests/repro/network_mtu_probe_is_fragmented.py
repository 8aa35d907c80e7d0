"""docs/formats/wire.md: a session finds its size limit by RFC 8899, which forbids fragmented probes.

Trigger: the hosts have an MTU of 1,500, and a router between them has a route with 1,420 and sends ICMP, as at a
tunnel.
Expected: the session settles below 1,420, and sends no IP fragments.
Got: after the ICMP message the kernel fragments the next probe, which arrives. Every full datagram is then two
fragments.
A UDP_SEGMENT message then fails, and its SendBatch (one of 32) uses no segmentation for any peer until a restart.
Control: the router has an MTU of 1,500.
"""

from pathlib import Path

from harness import PromiseBroken, run_case
from support import LONG_TIMEOUTS, Host, get_metrics, read_snmp_counter, replace_hosts, run_ip

QUERY_COUNT = 200


def measure_queries(cluster, client, server):
    """Returns the node's datagrams, its UDP send operations and its IP fragments for QUERY_COUNT large results."""

    def read_counters():
        datagram_count = int(get_metrics(cluster, (0, 0))["firmdb_transport_datagrams_sent_total"])
        with server.enter_namespace():
            return datagram_count, read_snmp_counter("Udp", "OutDatagrams"), read_snmp_counter("Ip", "FragCreates")

    before = read_counters()
    for _ in range(QUERY_COUNT):
        client.execute_sql("SELECT repeat('x', 60000)")
    return tuple(end - start for start, end in zip(before, read_counters(), strict=True))


def check_fragments(case):
    server, remote = Host(), Host()
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for index, host in enumerate([server, remote]):
        run_ip(
            f"link add port{index} type veth peer name eth0 netns {host.path}",
            f"address add 10.0.{index}.1/24 dev port{index}",
            f"link set port{index} up",
        )
        with host.enter_namespace():
            run_ip(
                f"address add 10.0.{index}.2/24 dev eth0", "link set eth0 up", f"route add default via 10.0.{index}.1"
            )
    run_ip(f"route add 10.0.1.2/32 dev port1 mtu {1500 if case.is_control else 1420}")
    cluster = case.create_cluster(site_count=1, replica_count=1, settings=LONG_TIMEOUTS)
    replace_hosts(cluster, {(0, 0): "10.0.0.2"})
    with server.enter_namespace():
        cluster.start_nodes((0, 0))
    assert cluster.wait_until_healthy()
    local_client = cluster.connect_client()
    with remote.enter_namespace():
        remote_client = cluster.connect_client()
    print("(datagrams, UDP send operations, IP fragments)")
    print("local client:", measure_queries(cluster, local_client, server))
    print("remote client, first:", measure_queries(cluster, remote_client, server))
    counts = measure_queries(cluster, remote_client, server)
    print("remote client, second:", counts)
    print("local client afterwards:", measure_queries(cluster, local_client, server))
    if counts[2] > 0:
        raise PromiseBroken(f"{counts[0]} datagrams were sent with {counts[2]} IP fragments")


run_case(check_fragments)
