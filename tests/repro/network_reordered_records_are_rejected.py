"""docs/formats/wire.md: delivery is unordered. DTLS's replay window dropped a record that 64 later ones had overtaken.

Trigger: a relay delays every 200th datagram from a client until 70 later ones have passed. The MTU is 1,500.
Expected: no datagram counts as rejected, which docs/monitoring.md defines as malformed, not authentic or of an unknown
session.
Got: each delayed datagram is rejected. The transport retransmits it, so no reading is lost.
Control: 50 datagrams overtake it.
"""

import select
import socket
import threading

from harness import PromiseBroken, expect_equal, run_case
from support import LONG_TIMEOUTS, get_metrics, get_time, run_ip

RELAY_PORT = 24500
SCHEMA = """
CREATE TABLE flow (site integer, id integer, note text, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
"""


def check_rejections(case):
    overtake_count, delayed_datagrams = 50 if case.is_control else 70, []
    run_ip("link set lo mtu 1500")
    cluster = case.start_cluster(site_count=1, replica_count=1, settings=LONG_TIMEOUTS)
    node_port = cluster.get_port((0, 0))
    inside, outside = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    inside.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    inside.bind(("127.0.0.1", RELAY_PORT))
    outside.connect(("127.0.0.1", node_port))

    def forward_datagrams():
        index, client_address = 0, None
        while True:
            for source in select.select([inside, outside], [], [])[0]:
                datagram, address = source.recvfrom(65536)
                if source is outside:
                    inside.sendto(datagram, client_address)
                    continue
                client_address, index = address, index + 1
                if index % 200 == 100:
                    delayed_datagrams.append(datagram)
                    continue
                outside.send(datagram)
                if index % 200 == 100 + overtake_count:
                    outside.send(delayed_datagrams[-1])

    threading.Thread(target=forward_datagrams, daemon=True).start()
    relay_file = cluster.root / "relay.toml"
    relay_file.write_text(cluster.file.read_text().replace(f":{node_port}", f":{RELAY_PORT}"))
    client = case.firmdb.Client(relay_file)
    client.apply_definitions(SCHEMA)
    first_count = get_metrics(cluster, (0, 0))["firmdb_transport_datagrams_rejected_total"]
    for _ in range(50):
        rows = [(0, id, "x" * 100, get_time()) for id in range(1000)]
        expect_equal("accepted samples", client.publish_readings("flow", rows).accepted_count, len(rows))
    rejected_count = get_metrics(cluster, (0, 0))["firmdb_transport_datagrams_rejected_total"] - first_count
    summary = f"{len(delayed_datagrams)} datagrams delayed, {rejected_count:.0f} rejected"
    if rejected_count > len(delayed_datagrams) / 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_rejections)
