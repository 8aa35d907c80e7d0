"""docs/overload.md: on a narrow link, messages wait at the sender by criticality, and not in the link's queue.

Trigger: no fault. Site 1 has three shards and a 4 Mbit/s link. A client at site 0 follows its change stream from the
first record, with 6 MB of backlog in a split table, and calls a trip there at criticality 15 with a 150 ms timeout.
With the argument `query`, site 0 reads that table at criticality 0 instead.
Expected: the trips commit, in under 30 ms.
Got: the three sessions have separate congestion windows, which together fill the link's queue. The trips take about
60 ms, and some miss their deadline.
Control: the table is not split, so one session carries it.
"""

import contextlib
import statistics
import subprocess
import threading
import time
from collections import Counter

from harness import Case, PromiseBroken, run_case, wait_until

NETWORK = "[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = 4\n"
SITES = """name = "repro"
[[sites]]
replicas = [":7400"]
[[sites]]
shards = [[":7401"], [":7402"], [":7403"]]
"""
SCHEMA = """
CREATE TABLE feeder (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE TABLE item (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site%s);
CREATE PROCEDURE add_items(first_id int) LANGUAGE plpgsql AS $$ BEGIN
    FOR i IN first_id..first_id + 499 LOOP INSERT INTO item VALUES (1, i, repeat('x', 1000)); END LOOP;
END $$;
CREATE PROCEDURE trip_feeder() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET trip_count = trip_count + 1 WHERE site = 1;
END $$;
"""
CALL_COUNT = 100
MAX_FAILURE_COUNT = 2


def check_trips(case: Case) -> str:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(site_count=2, replica_count=1)
    cluster.file.write_text(SITES + "[process]\npin_leaders = false\n" + NETWORK)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not wait_until(lambda: "Ready" in (cluster.root / "up.log").read_text(), 60):
        raise TimeoutError("the cluster did not start")
    client, writer = cluster.connect_client(0), cluster.connect_client(1)
    client.apply_definitions(SCHEMA % ("" if case.is_control else ", shard_column = id"))
    writer.execute_sql("INSERT INTO feeder VALUES (1, 0)")
    for first_id in range(0, 6000, 500):
        writer.call_procedure("add_items", [first_id], timeout=10)

    def read_items() -> None:
        while True:
            with contextlib.suppress(case.firmdb.Error):
                client.execute_sql("SELECT max(note) FROM item WHERE site = 1 AND id < 1800", timeout=20)

    results: Counter[str] = Counter()
    latencies = []
    with contextlib.ExitStack() as stack:
        if "query" in case.arguments:
            threading.Thread(target=read_items, daemon=True).start()
        else:
            stack.enter_context(client.follow_changes(1, start_sequence=0, raise_on_silence=False))
        time.sleep(1)
        for _ in range(CALL_COUNT):
            start_time = time.monotonic()
            try:
                client.call_procedure("trip_feeder", timeout=0.15, criticality=15)
                results["committed"] += 1
            except case.firmdb.Error as error:
                results[type(error).__name__] += 1
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.02)
    summary = f"{dict(results)}; median latency {statistics.median(latencies) * 1000:.0f} ms"
    if results["committed"] < CALL_COUNT - MAX_FAILURE_COUNT:
        raise PromiseBroken(summary)
    return summary


run_case(check_trips)
