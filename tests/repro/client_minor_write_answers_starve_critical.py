"""The answers of minor writes do not keep a critical call from its answer.

Trigger: no fault. Over a 20 Mbit/s link, 16 threads of a client repeat a call of criticality 0 that checks 1,500
readings and writes one row; its answer lists the readings, about 50 KB. The client also calls a trip, and reads one
row, at criticality 15 with a 150 ms timeout.
Expected: the critical calls commit, in about 15 ms.
Got: outcome_unknown for the trips, which have committed, and deadline_missed for the reads: a write's answer of up to
64 KiB has the completion priority, whatever its criticality.
Control: the minor calls check the same readings, but do not write.
"""

import subprocess
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

NETWORK = "[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = 20\n"
SCHEMA = """
CREATE TABLE feeder (site int, id int, call_count int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE flow (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '60s');
CREATE PROCEDURE check_flow(feeder_id int) LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 1) < 0 THEN RAISE EXCEPTION 'negative flow'; END IF;
END $$;
CREATE PROCEDURE record_flow(feeder_id int) LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 1) > 0 THEN
        UPDATE feeder SET call_count = call_count + 1 WHERE site = 1 AND id = feeder_id;
    END IF;
END $$;
CREATE PROCEDURE trip_feeder() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET call_count = call_count + 1 WHERE site = 1 AND id = 0;
END $$;
"""
THREAD_COUNT = 16
CALL_COUNT = 30


def check_critical_calls(case: Case) -> str:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(site_count=2, replica_count=1, settings=NETWORK)
    # A client is at its home site's location, so this puts the link between it and its node.
    cluster.file.write_text(cluster.file.read_text().replace("location = 1", "location = 0"))
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    writer, client = cluster.connect_client(0), cluster.connect_client(1)
    writer.apply_definitions(SCHEMA)
    for feeder_id in range(THREAD_COUNT + 1):
        writer.execute_sql("INSERT INTO feeder VALUES (1, $1, 0)", [feeder_id])
    writer.publish_readings("flow", [(1, index, 5.0, datetime.now(UTC)) for index in range(1500)])
    query = "SELECT call_count FROM feeder WHERE site = 1 AND id = 0"
    client.execute_sql(query)
    results: Counter[str] = Counter()

    def count_result(label: str, function, *arguments: object, **options: object) -> None:
        try:
            function(*arguments, **options)
            results[f"{label} committed"] += 1
        except case.firmdb.Error as error:
            results[f"{label} {type(error).__name__}"] += 1

    def repeat_minor_call(feeder_id: int) -> None:
        procedure = "check_flow" if case.is_control else "record_flow"
        while True:
            count_result("minor", client.call_procedure, procedure, [feeder_id], timeout=5)

    for feeder_id in range(1, THREAD_COUNT + 1):
        threading.Thread(target=repeat_minor_call, args=(feeder_id,), daemon=True).start()
    time.sleep(3)
    for _ in range(CALL_COUNT):
        count_result("trip", client.call_procedure, "trip_feeder", timeout=0.15, criticality=15)
        count_result("read", client.execute_sql, query, timeout=0.15, criticality=15)
    summary = f"{dict(sorted(results.items()))}; trips in the table: {writer.execute_sql(query).rows[0][0]}"
    if results["trip committed"] + results["read committed"] < 2 * CALL_COUNT * 0.8:
        raise PromiseBroken(summary)
    return summary


run_case(check_critical_calls)
