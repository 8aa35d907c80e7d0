"""A less critical lock holder does not make critical work on other tables miss its deadline.

Trigger: an idle block of criticality 0 holds one lock in an unrelated table, while 100,000 commands pass through a
queue. The queue is empty afterwards. Then 50 sensors at a time fire trips of criticality 15 that look into the queue.
Expected: the trips commit within their 150 ms.
Got: the leader keeps every deleted row for the block, each trip scans them all, and the trips miss their deadlines.
Control: the block is rolled back before the queue is used.
"""

import collections
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE work_order (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE command (site integer, id bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE breaker (site integer, line integer, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE enqueue_commands(p_first bigint) LANGUAGE plpgsql AS $$
BEGIN FOR id_offset IN 0..199 LOOP INSERT INTO command VALUES (0, p_first + id_offset); END LOOP; END $$;
CREATE PROCEDURE trip_line(p_line integer) LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT 1 FROM command WHERE site = 0) THEN INSERT INTO breaker VALUES (0, p_line); END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(trip_line(NEW.line), criticality => 15, deadline => '150ms');
"""


def check_trips(case: Case) -> str:
    client = case.start_cluster(site_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    block = client.begin_transaction(timeout=59, criticality=0)
    block.execute_sql("INSERT INTO work_order VALUES (0, 1)")
    if case.is_control:
        block.rollback()
    for first_id in range(0, 100_000, 200):
        client.execute_sql("CALL enqueue_commands($1)", [first_id], timeout=5)
        client.execute_sql(
            "DELETE FROM command WHERE site = 0 AND id >= $1 AND id < $2", [first_id, first_id + 200], timeout=5
        )
        time.sleep(0.03)
    # Garbage collection advances with the log.
    end_time = time.monotonic() + 6
    while time.monotonic() < end_time:
        client.publish_readings("flow", [(0, 1000, 0.0, datetime.now(UTC))])
    for first_line in range(0, 500, 50):
        now = datetime.now(UTC)
        client.publish_readings("flow", [(0, first_line + index, 1200.0, now) for index in range(50)])
        time.sleep(0.4)
    outcomes = collections.Counter(
        client.execute_sql("SELECT status, reason FROM firmdb_transactions WHERE procedure_name = 'trip_line'").rows
    )
    if outcomes["committed", "none"] < 450:
        raise PromiseBroken(f"outcomes of 500 trips: {dict(outcomes)}")
    return str(dict(outcomes))


run_case(check_trips)
