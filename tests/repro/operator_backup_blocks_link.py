"""A backup must not make criticality 15 miss its deadlines on a narrow link.

Trigger:  the link that leaves site 1 carries 10 Mbit/s (or the first argument), and has a FIFO queue of 256 KB.
          `firmdb backup` runs at site 0 and copies 10 MB of site 1. With `export`, it is COPY TO. With `tbf 2`, the
          link has 2 Mbit/s and no burst. Needs tc.
Expected: calls of criticality 15 with a deadline of 100 ms, which write both sites and need a few percent of the
          link, keep committing.
Got:      they fail throughout the backup. Its session keeps 20 to 60 ms in the link's queue, which the nodes' session
          shares.
Control:  the rows are at site 0, so that the backup does not use the link.
"""

import random
import subprocess
import threading
import time
from collections import Counter

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE asset (site int, id int, description text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE feeder (site int PRIMARY KEY, load_kw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 0;
    UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 1;
END $$;
"""


def limit_link(source_port: int, mbps: int, has_burst: bool) -> None:
    for command in [
        "qdisc add dev lo root handle 1: htb",
        (
            "class add dev lo parent 1: classid 1:1 htb rate "
            f"{mbps if has_burst else 10000}mbit burst 32k cburst 32k quantum 1500"
        ),
        f"qdisc add dev lo parent 1:1 {'bfifo' if has_burst else f'tbf rate {mbps}mbit burst 3000'} limit 256k",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {source_port} 0xffff flowid 1:1",
    ]:
        subprocess.run(["tc", *command.split()], check=True)


def check_critical_calls(case: Case) -> str:
    mbps = next((int(argument) for argument in case.arguments if argument.isdigit()), 10)
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 0), (1, 0)")
    asset_site = 0 if case.is_control else 1
    for first_id in range(0, 1000 * mbps, 200):
        rows = (f"({asset_site}, {first_id + index}, '{random.randbytes(500).hex()}')" for index in range(200))
        client.execute_sql("INSERT INTO asset VALUES " + ", ".join(rows))
    limit_link(cluster.get_port((1, 0)), mbps, "tbf" not in case.arguments)
    results: list[tuple[float, str]] = []
    stop_event = threading.Event()

    def call_procedures() -> None:
        while not stop_event.wait(0.02):
            started_at = time.monotonic()
            try:
                client.call_procedure("shed_load", timeout=0.1, criticality=15)
                results.append((started_at, "committed"))
            except case.firmdb.Error as error:
                results.append((started_at, f"{type(error).__name__} {error.reason}"))

    thread = threading.Thread(target=call_procedures)
    thread.start()
    time.sleep(4)
    backup_start = time.monotonic()
    path = case.root / "output"
    command = ["sql", "-c", f"\\copy asset to '{path}'"] if "export" in case.arguments else ["backup", str(path)]
    result = cluster.run_command(*command)
    backup_seconds = time.monotonic() - backup_start
    time.sleep(max(0, 5 - backup_seconds))
    stop_event.set()
    thread.join()
    before = Counter(status for started_at, status in results if started_at < backup_start)
    # The manual allows a session one burst to learn the link.
    during = Counter(status for started_at, status in results if started_at > backup_start + 2)
    summary = (
        f"before: {dict(before)}; from 2 s into the {backup_seconds:.1f} s of "
        f"{command[0]}: {dict(during)} {result.stderr}"
    )
    if before["committed"] < 0.95 * before.total():
        raise RuntimeError(f"the host is too busy: {summary}")
    if during["committed"] < 0.9 * during.total():
        raise PromiseBroken(summary)
    return summary


run_case(check_critical_calls)
