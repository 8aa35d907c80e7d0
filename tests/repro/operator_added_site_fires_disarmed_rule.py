"""A site that is added to a running cluster fires a rule that was disarmed everywhere.

Promised: a rule fires only if it is enabled and armed; `disarm_rule` answered without a skipped site.
Trigger: the manual's "Add a site", with a round trip of 20 ms and no fault. Other rules were disarmed and armed again
         earlier.
Expected: the disarmed timer rule never closes the breaker.
Got: the new site adopts the catalog before the last page of arming changes, and commits the rule's action.
Control: no other rule was ever disarmed, so one page has all changes.
"""

import os
import select
import socket
import threading
import time
from collections import deque

from harness import Case, Node, PromiseBroken, run_case, wait_until

PROXY_PORT_OFFSET = 1000
DELAY_SECONDS = 0.01
SCHEMA = """
CREATE TABLE breaker (site integer PRIMARY KEY, close_count bigint) WITH (site_column = site);
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE PROCEDURE reclose() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET close_count = close_count + 1 WHERE site = 0; END $$;
"""
RECLOSE_RULE = """
CREATE RULE reclose AS ON UPDATE TO firmdb_timer DO ALSO SELECT trigger_transaction(reclose(), repeat => '1h');
"""


def run_proxy(ports: list[int]) -> None:
    """Delays each datagram from node A to B's proxy port, and sends it to B from A's proxy port."""
    sockets = {port: socket.socket(type=socket.SOCK_DGRAM) for port in ports}
    for port, proxy_socket in sockets.items():
        proxy_socket.bind(("127.0.0.1", port + PROXY_PORT_OFFSET))
    queue: deque[tuple[float, int, int, bytes]] = deque()
    while True:
        for proxy_socket in select.select(list(sockets.values()), [], [], 0.001)[0]:
            datagram, (_, source) = proxy_socket.recvfrom(65536)
            destination = proxy_socket.getsockname()[1] - PROXY_PORT_OFFSET
            if source in sockets:
                queue.append((time.monotonic() + DELAY_SECONDS, source, destination, datagram))
        while queue and queue[0][0] <= time.monotonic():
            _, source, destination, datagram = queue.popleft()
            sockets[source].sendto(datagram, ("127.0.0.1", destination))


def check_added_site(case: Case) -> str:
    rule_count = int(case.arguments[0]) if case.arguments else 1500
    cluster = case.create_cluster(site_count=4)
    full_text = cluster.file.read_text()
    head, tail = full_text.split("[process]")
    cluster.file.write_text("[[sites]]".join(head.split("[[sites]]")[:4]) + "[process]" + tail)
    new_nodes, cluster.nodes, cluster.site_count = cluster.nodes[9:], cluster.nodes[:9], 3
    cluster.start_nodes(*cluster.nodes)
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    client = cluster.connect_client()
    client.apply_definitions(
        SCHEMA
        + RECLOSE_RULE
        + "".join(
            f"CREATE RULE r{line} AS ON UPDATE TO flow WHERE NEW.site = 0 AND NEW.line = {line} AND NEW.mw > 9 "
            "DO ALSO SELECT trigger_transaction(reclose());"
            for line in range(rule_count)
        )
    )
    for procedure in () if case.is_control else ("disarm_rule", "arm_rule"):
        for first in range(0, rule_count, 100):
            calls = "".join(f"CALL {procedure}('r{line}');" for line in range(first, min(first + 100, rule_count)))
            client.execute_sql(f"DO $$ BEGIN {calls} END $$")
    if client.execute_sql("CALL disarm_rule('reclose')").skipped_sites:
        raise TimeoutError("a site has not confirmed the disarming")
    time.sleep(1.5)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0)")

    def format_file(proxied_nodes: list[Node]) -> str:
        text = full_text
        for port in map(cluster.get_port, proxied_nodes):
            text = text.replace(f":{port}", f":{port + PROXY_PORT_OFFSET}")
        return text

    ports = [cluster.get_port(node) for node in cluster.nodes + new_nodes]
    threading.Thread(target=run_proxy, args=(ports,), daemon=True).start()
    old_file, cluster.file = cluster.file, cluster.root / "new.toml"
    cluster.file.write_text(format_file(cluster.nodes))
    cluster.start_nodes(*new_nodes)
    cluster.file = cluster.root / "client.toml"
    cluster.file.write_text(full_text)
    cluster.find_leader(3)
    old_file.with_suffix(".next").write_text(format_file(new_nodes))
    os.replace(old_file.with_suffix(".next"), old_file)
    if not wait_until(lambda: all("config_reloaded" in cluster.read_log(node) for node in cluster.nodes), 10):
        raise TimeoutError("a node did not reload the cluster file")
    time.sleep(4)
    client = cluster.connect_client()
    states = client.execute_sql("SELECT site, is_armed FROM firmdb_rules WHERE name = 'reclose'").rows
    outcomes = client.execute_sql(
        "SELECT status, reason FROM firmdb_transactions WHERE site = 3 AND rule_name = 'reclose'"
    ).rows
    close_count = client.execute_sql("SELECT close_count FROM breaker WHERE site = 0").rows[0][0]
    summary = f"the breaker was closed {close_count} times; firings at site 3: {outcomes}; is_armed: {states}"
    if close_count or outcomes:
        raise PromiseBroken(summary)
    return summary


run_case(check_added_site)
