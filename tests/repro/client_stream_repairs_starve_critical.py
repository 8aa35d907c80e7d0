"""Streams that catch up do not keep a critical call from its answer.

Trigger: no fault. Over a 4 Mbit/s link, a client follows 12 change streams from their first record, with 6 MB of
backlog each. It also calls a trip, and reads one row, at criticality 15 with a 150 ms timeout.
The arguments STREAM_COUNT BANDWIDTH_MBPS select another case, such as 40 20.
Expected: the critical calls commit, in about 15 ms.
Got: every read ends as outcome_unknown, and the trips take over 100 ms: streams that wait for each other subscribe
again, and each then gets its own share at the live priority, so together they fill the link.
Control: one stream.
"""

import subprocess
import time
from collections import Counter
from functools import partial

from harness import Case, PromiseBroken, run_case

NETWORK = "[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = %s\n"
SCHEMA = """
CREATE TABLE feeder (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE TABLE item (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_items(first_id int, item_count int) LANGUAGE plpgsql AS $$ BEGIN
    FOR i IN first_id..first_id + item_count - 1 LOOP INSERT INTO item VALUES (1, i, repeat('x', 1000)); END LOOP;
END $$;
CREATE PROCEDURE trip_feeder() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET trip_count = trip_count + 1 WHERE site = 1;
END $$;
"""
CALL_COUNT = 50


def check_critical_calls(case: Case) -> str:
    stream_count, bandwidth_mbps = map(int, case.arguments or (12, 4))
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(site_count=2, replica_count=1, settings=NETWORK % bandwidth_mbps)
    # A client is at its home site's location, so this puts the link between it and its node.
    cluster.file.write_text(cluster.file.read_text().replace("location = 1", "location = 0"))
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    writer, client = cluster.connect_client(0), cluster.connect_client(1)
    writer.apply_definitions(SCHEMA)
    writer.execute_sql("INSERT INTO feeder VALUES (1, 0)")
    for first_id in range(0, 6000, 500):
        writer.call_procedure("add_items", [first_id, 500], timeout=10)
    query = "SELECT trip_count FROM feeder WHERE site = 1"
    client.execute_sql(query)
    streams = [
        client.follow_changes(start_sequence=0, raise_on_silence=False)
        for _ in range(1 if case.is_control else stream_count)
    ]
    results: Counter[str] = Counter()
    latencies = []

    def count_result(label: str, function, argument: str) -> None:
        start_time = time.monotonic()
        try:
            function(argument, timeout=0.15, criticality=15)
            results[f"{label} committed"] += 1
        except case.firmdb.Error as error:
            results[f"{label} {type(error).__name__}"] += 1
        latencies.append(time.monotonic() - start_time)

    time.sleep(1)
    for _ in range(CALL_COUNT):
        count_result("trip", client.call_procedure, "trip_feeder")
        count_result("read", client.execute_sql, query)
        time.sleep(0.02)
    record_counts = [sum(1 for _ in iter(partial(stream.read_record, 0), None)) for stream in streams]
    summary = (
        f"{dict(sorted(results.items()))}; median latency {sorted(latencies)[CALL_COUNT] * 1000:.0f} ms; "
        f"trips in the table: {writer.execute_sql(query).rows[0][0]}; "
        f"{sum(record_counts)} records, {min(record_counts)} to {max(record_counts)} for a stream"
    )
    if results["trip committed"] + results["read committed"] < 2 * CALL_COUNT * 0.8:
        raise PromiseBroken(summary)
    return summary


run_case(check_critical_calls)
