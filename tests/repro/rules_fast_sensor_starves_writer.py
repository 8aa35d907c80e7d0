"""A transaction that reads a sensor and writes at another site commits, however fast the sensor is.

Trigger: no fault. Four threads publish one sensor without a pause, so samples arrive faster than a commit across sites.
Expected: every call commits, because its reading stays fresh for 5 s.
Got: each new sample fails the validation of the attempt, and the call aborts with `conflict` after 32 attempts.
Control: the threads publish another sensor.
"""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

CALL_COUNT, PUBLISHER_COUNT = 300, 4
SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE setpoint (site integer PRIMARY KEY, mw float8) WITH (site_column = site);
CREATE PROCEDURE copy_flow() LANGUAGE plpgsql AS $$
DECLARE line_mw float8;
BEGIN
    SELECT mw INTO line_mw FROM flow WHERE site = 0 AND line = 0;
    UPDATE setpoint SET mw = line_mw WHERE site = 1;
END $$;
"""


def count_outcomes(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO setpoint VALUES (1, 0)")
    stop_event = threading.Event()

    def publish_samples() -> None:
        publisher = cluster.connect_client()
        while not stop_event.is_set():
            publisher.publish_readings("flow", [(0, int(case.is_control), 100.0, datetime.now(UTC))])

    counts: Counter[str] = Counter()
    with ThreadPoolExecutor() as pool:
        tasks = [pool.submit(publish_samples) for _ in range(PUBLISHER_COUNT)]
        try:
            for _ in range(CALL_COUNT):
                client.publish_readings("flow", [(0, 0, 100.0, datetime.now(UTC))])
                try:
                    client.execute_sql("CALL copy_flow()", criticality=15)
                    counts["committed"] += 1
                except case.firmdb.ConflictError:
                    counts["conflict"] += 1
        finally:
            stop_event.set()
        for task in tasks:
            task.result()
    if counts["conflict"]:
        raise PromiseBroken(f"outcomes of {CALL_COUNT} calls: {dict(counts)}")
    return str(dict(counts))


run_case(count_outcomes)
