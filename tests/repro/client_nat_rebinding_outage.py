"""docs/security.md: clients may be behind address translation.

Trigger: the translator gives the client's flow a new source port once, as after its restart. It drops nothing.
Expected: the client starts a new session at once, as it does when a node has lost its session.
Got: the nodes ignore the client, and send no reset. Every call fails for 30 s, until the idle timeout.
Control: the port stays the same.
"""

import select
import socket
import threading
import time

from harness import FIRST_PORT, PromiseBroken, run_case, wait_until

TRANSLATOR_PORT = 7500


def open_socket(port=0):
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.bind(("127.0.0.1", port))
    return udp_socket


def check_outage(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    inside, outside = open_socket(TRANSLATOR_PORT), [open_socket()]

    def forward_datagrams():
        client_address, end_time = None, time.monotonic() + 60
        while time.monotonic() < end_time:
            for source in select.select([inside, outside[-1]], [], [], 0.05)[0]:
                datagram, address = source.recvfrom(65536)
                if source is inside:
                    client_address = address
                    outside[-1].sendto(datagram, ("127.0.0.1", FIRST_PORT))
                else:
                    inside.sendto(datagram, client_address)

    def try_query():
        try:
            return client.execute_sql("SELECT 1", timeout=0.3)
        except case.firmdb.Error:
            return None

    threading.Thread(target=forward_datagrams, daemon=True).start()
    client_file = cluster.root / "client.toml"
    client_file.write_text(cluster.file.read_text().replace(str(FIRST_PORT), str(TRANSLATOR_PORT)))
    client = case.firmdb.Client(client_file)
    client.execute_sql("SELECT 1")
    if not case.is_control:
        outside.append(open_socket())
    start_time = time.monotonic()
    wait_until(try_query, 45)
    if (seconds := time.monotonic() - start_time) > 5:
        raise PromiseBroken(f"the client had no answer for {seconds:.1f} s")


run_case(check_outage)
