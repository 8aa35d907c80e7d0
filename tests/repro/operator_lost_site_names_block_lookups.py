"""The loss of one site stops no work that does not need its rows.

Trigger:  the cluster file has host names, as docs/operations.md prescribes. Site 0 is lost with
          the name server of its zone, so queries for its three names time out. Every other name
          resolves at once. A client then starts at site 1, and a follower of site 1 restarts.
Expected: both reach the replicas of site 1 at once.
Got:      one thread resolves all names in file order, so both wait 10 s for each name of site 0.
Control:  site 0 is lost, but its names still resolve.
The name server is a mock on loopback, in private network and mount namespaces.
"""

import re
import socket
import subprocess
import threading
import time

from harness import FIRST_PORT, Case, PromiseBroken, replace_system_file, run_case, wait_until

TIMEOUT_SECONDS = 5
ADDRESS_RECORD = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1"


def serve_names(server: socket.socket, is_zone_lost: threading.Event) -> None:
    while True:
        query, source = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        if is_zone_lost.is_set() and b"site0" in question:
            continue
        answer = ADDRESS_RECORD if question[-4:-2] == b"\0\1" else b""
        counts = bytes([0, 1, 0, bool(answer), 0, 0, 0, 0])
        server.sendto(query[:2] + b"\x81\x80" + counts + question + answer, source)


def start_name_server(case: Case) -> threading.Event:
    settings_file = case.root / "resolv.conf"
    settings_file.write_text("nameserver 127.0.0.1\n")
    replace_system_file("/etc/resolv.conf", settings_file)
    server, is_zone_lost = socket.socket(type=socket.SOCK_DGRAM), threading.Event()
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_names, args=(server, is_zone_lost), daemon=True).start()
    return is_zone_lost


def check_healthy_site(case: Case) -> str:
    is_zone_lost = start_name_server(case)
    cluster = case.create_cluster(settings="preallocated_log_bytes = 4096\n")
    numeric_text = cluster.file.read_text()
    numeric_file, named_file = cluster.file, cluster.root / "named.toml"
    named_file.write_text(
        re.sub(
            r"127\.0\.0\.1:(\d+)",
            lambda match: f"n{match[1]}.site{(int(match[1]) - FIRST_PORT) // 3}.test:{match[1]}",
            numeric_text,
        )
    )
    cluster.file = named_file
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    with cluster.connect_client() as client:
        client.apply_definitions("CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site)")

    cluster.kill_nodes(*cluster.get_site_nodes(0))
    if not case.is_control:
        is_zone_lost.set()
    # Only the observer uses numeric addresses.
    cluster.file = numeric_file
    follower = (1, (cluster.find_leader(1)[1] + 1) % 3)
    cluster.file = named_file
    start_time = time.monotonic()
    try:
        result = cluster.run_command("sql", "--site", "1", "-c", "INSERT INTO t VALUES (1)")
        client_error = result.stderr.strip()
    except subprocess.TimeoutExpired:
        client_error = "no exit"
    client_seconds = time.monotonic() - start_time

    cluster.kill_nodes(follower)
    cluster.start_nodes(follower)
    cluster.file = numeric_file
    start_time = time.monotonic()
    wait_until(lambda: cluster.get_roles().get(follower) in ("follower", "leader"), 90)
    restart_seconds = time.monotonic() - start_time
    summary = (
        f"a write at site 1 took {client_seconds:.1f} s (error: {client_error!r}); "
        f"node {follower} rejoined after {restart_seconds:.1f} s"
    )
    if client_error or restart_seconds > TIMEOUT_SECONDS:
        raise PromiseBroken(summary)
    return summary


run_case(check_healthy_site)
