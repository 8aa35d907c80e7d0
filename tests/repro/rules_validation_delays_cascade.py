"""A firing's optional validation does not cost its descendants their deadline.

Trigger:  no fault, no load and no fence. Round trips are 70 ms. A rule of criticality 14 with another `site` starts
          a chain of three transactions, each of which updates three sites.
Expected: the second commits after about 4 round trips.
Got:      the first two are validated, because each has time to spare for itself, and take 6. With round trips of
          30 ms and a deadline of 250 ms, the third is then refused.
Control:  the criticality is 15, which is not validated.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SENSOR_COUNT = 7
ROUND_TRIP_MS = 70
DEADLINE_MS = 1500
SCHEMA = """
CREATE TABLE sensor (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE setpoint (site int, stage int, mw int, PRIMARY KEY (site, stage)) WITH (site_column = site);
"""
PROCEDURE = """
CREATE PROCEDURE run_stage_{stage}(p_mw int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE setpoint SET mw = p_mw WHERE site = 0 AND stage = {stage};
    UPDATE setpoint SET mw = p_mw WHERE site = 1 AND stage = {stage};
    UPDATE setpoint SET mw = p_mw WHERE site = 2 AND stage = {stage};
    {trigger} END $$;
"""
RULE = """
CREATE RULE overload AS ON UPDATE TO sensor WHERE NEW.mw > 1000 DO ALSO SELECT
    trigger_transaction(run_stage_1(NEW.id), site => 1, criticality => {}, deadline => '{}ms', repeat => 'once');
"""


def check_cascade(case: Case) -> str:
    matrix = [[ROUND_TRIP_MS * (row != column) for column in range(3)] for row in range(3)]
    cluster = case.create_cluster(replica_count=1, settings=f"[network]\nrtt_ms = {matrix}\n")
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    triggers = {stage: f"PERFORM trigger_transaction(run_stage_{stage + 1}(p_mw));" for stage in (1, 2)}
    procedures = "".join(PROCEDURE.format(stage=stage, trigger=triggers.get(stage, "")) for stage in (3, 2, 1))
    client.apply_definitions(SCHEMA + procedures + RULE.format(15 if case.is_control else 14, DEADLINE_MS))
    rows = ", ".join(f"({site}, {stage}, 0)" for site in range(3) for stage in (1, 2, 3))
    client.execute_sql(f"INSERT INTO setpoint VALUES {rows}", timeout=5)
    time.sleep(1)
    for sensor in range(SENSOR_COUNT):
        client.publish_readings("sensor", [(0, sensor, 1200.0, datetime.now(UTC))])
        time.sleep(DEADLINE_MS / 1000)
    query = """SELECT decided_at - event_time FROM firmdb_transactions
        WHERE site = 1 AND procedure_name = 'run_stage_2' AND status = 'committed'"""
    latencies = [row[0].total_seconds() for row in client.execute_sql(query, timeout=5).rows]
    round_trip_count = min(latencies) * 1000 / ROUND_TRIP_MS
    summary = f"the second transaction commits after {round_trip_count:.1f} round trips"
    if round_trip_count > 5:
        raise PromiseBroken(summary)
    return summary


run_case(check_cascade)
