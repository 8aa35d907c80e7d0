"""Replacing a follower's disk must not make criticality 15 miss its deadlines on a narrow link.

Trigger:  with `nearest_sites`, the link from location 0 to location 1 carries 10 Mbit/s (or the first argument), and
          has a FIFO queue of 256 KB. Site 0's follower at location 1 starts on an empty directory, and copies 10 MB.
          With `tbf`, the link has no burst. Needs tc.
Expected: calls of criticality 15 with a deadline of 150 ms, which write sites 0 and 1, keep committing.
Got:      15 to 85% fail until the follower has caught up.
Control:  the follower at location 2 is replaced, whose copy uses another link.
"""

import random
import shutil
import subprocess
import threading
import time
from collections import Counter

from harness import Case, Cluster, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE asset (site int, id int, description text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE feeder (site int PRIMARY KEY, load_kw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 0;
    UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 1;
END $$;
"""


def limit_link(cluster: Cluster, mbps: int, has_burst: bool) -> None:
    ports = [[cluster.get_port(node) for node in cluster.nodes if sum(node) % 3 == location] for location in (0, 1)]
    for command in [
        "qdisc add dev lo root handle 1: htb",
        (
            "class add dev lo parent 1: classid 1:1 htb rate "
            f"{mbps if has_burst else 10000}mbit burst 32k cburst 32k quantum 1500"
        ),
        f"qdisc add dev lo parent 1:1 {'bfifo' if has_burst else f'tbf rate {mbps}mbit burst 3000'} limit 256k",
        *(
            (
                f"filter add dev lo parent 1: protocol ip u32 match ip sport {source} 0xffff "
                f"match ip dport {target} 0xffff flowid 1:1"
            )
            for source in ports[0]
            for target in ports[1]
        ),
    ]:
        subprocess.run(["tc", *command.split()], check=True)


def check_critical_calls(case: Case) -> str:
    mbps = next((int(argument) for argument in case.arguments if argument.isdigit()), 10)
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.start_cluster(
        nearest_sites=True, settings="preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 30\n"
    )
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 0), (1, 0)")
    for first_id in range(0, 1000 * mbps, 200):
        rows = (f"(0, {first_id + index}, '{random.randbytes(500).hex()}')" for index in range(200))
        client.execute_sql("INSERT INTO asset VALUES " + ", ".join(rows))
    for site in range(3):
        cluster.run_command("transfer-leadership", "--site", str(site), "--to", "0").check_returncode()
    limit_link(cluster, mbps, "tbf" not in case.arguments)
    results: list[tuple[float, str]] = []
    stop_event = threading.Event()

    def call_procedures() -> None:
        while not stop_event.wait(0.02):
            started_at = time.monotonic()
            try:
                client.call_procedure("shed_load", timeout=0.15, criticality=15)
                results.append((started_at, "committed"))
            except case.firmdb.Error as error:
                results.append((started_at, f"{type(error).__name__} {error.reason}"))

    thread = threading.Thread(target=call_procedures)
    thread.start()
    time.sleep(4)
    node = (0, 2 if case.is_control else 1)
    replaced_at = time.monotonic()
    cluster.kill_nodes(node)
    shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_nodes(node)
    has_caught_up = wait_until(lambda: cluster.get_roles()[node] == "follower", 60)
    copy_seconds = time.monotonic() - replaced_at
    time.sleep(max(0, 6 - copy_seconds))
    stop_event.set()
    thread.join()
    before = Counter(status for started_at, status in results if started_at < replaced_at)
    # The manual allows a session one burst to learn the link.
    during = Counter(status for started_at, status in results if started_at > replaced_at + 2)
    summary = (
        f"before: {dict(before)}; from 2 s into the {copy_seconds:.1f} s of the copy: "
        f"{dict(during)}; caught up: {has_caught_up}"
    )
    if before["committed"] < 0.95 * before.total():
        raise RuntimeError(f"the host is too busy: {summary}")
    if during["committed"] < 0.9 * during.total():
        raise PromiseBroken(summary)
    return summary


run_case(check_critical_calls)
