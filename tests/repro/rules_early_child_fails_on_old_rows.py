"""A default (parallel) child fails on rows that its own parent has already replaced.

Promised: a child follows its parent in the serial order.
Trigger: an operator points a line at a spare sensor because the old one is dead. The rule on that
UPDATE checks the line. With the argument `reroute`, the operator moves the line's relief from a
lost site to a running one instead.
Expected: the child sees the parent's row and commits.
Got: the child reads the old row and ends with stale_reading (or site_unreachable), and its
contingency trips the line. No serial order has that result.
Control: `coupling => 'sequential'`.
"""

import time
from collections import Counter
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

LINE_COUNT = 20
DEFINITIONS = """
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz,
                   PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE line (site integer, id integer, sensor integer, relief_site integer,
                   PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE command (site integer, id integer, action text, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE check_line(line_id integer) LANGUAGE plpgsql AS $$
DECLARE sensor_id integer; target_site integer; line_mw float8;
BEGIN
    SELECT sensor, relief_site INTO sensor_id, target_site
        FROM line WHERE site = 0 AND id = line_id;
    SELECT mw INTO line_mw FROM flow WHERE site = 0 AND id = sensor_id;
    INSERT INTO command VALUES (target_site, line_id, 'keep');
END $$;
CREATE PROCEDURE trip_line(line_id integer) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (0, line_id, 'trip'); END $$;
CREATE RULE recheck AS ON UPDATE TO line DO ALSO SELECT trigger_transaction(
    check_line(NEW.id), criticality => 15, contingency => trip_line(NEW.id) %s);
"""


def check_children(case: Case) -> str:
    is_reroute = "reroute" in case.arguments
    cluster = case.start_cluster(site_count=4 if is_reroute else 3)
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS % (", coupling => 'sequential'" * case.is_control))
    for line_id in range(LINE_COUNT):
        client.execute_sql(
            "INSERT INTO line VALUES (0, $1, $2, $3)", [line_id, 2 if is_reroute else 1, 3 if is_reroute else 1]
        )
    client.publish_readings("flow", [(0, 1, 100.0, datetime.now(UTC))])
    if is_reroute:
        cluster.kill_nodes(*cluster.get_site_nodes(3))
    time.sleep(1.5)
    for line_id in range(LINE_COUNT):
        client.publish_readings("flow", [(0, 2, 100.0, datetime.now(UTC))])
        client.execute_sql("UPDATE line SET sensor = 2, relief_site = 1 WHERE site = 0 AND id = $1", [line_id])
        time.sleep(0.05)
    time.sleep(0.5)
    outcomes = client.execute_sql(
        "SELECT status, reason, message FROM firmdb_transactions WHERE site = 0 AND procedure_name = 'check_line'"
    ).rows
    actions = Counter(row[0] for row in client.execute_sql("SELECT action FROM command WHERE site IN (0, 1)").rows)
    failures = [row for row in outcomes if row[1] in ("stale_reading", "site_unreachable")]
    assert len(outcomes) == LINE_COUNT, outcomes
    if failures:
        raise PromiseBroken(
            f"{len(failures)} of {LINE_COUNT} children failed on the old row, "
            f"such as {failures[0]}; commands: {dict(actions)}"
        )
    return f"commands: {dict(actions)}"


run_case(check_children)
