"""A firing never aborts a more critical earlier one whose episode is open.

Trigger: two samples of a sensor arrive together. The first fires a trip of criticality 15, and the second an alarm
of criticality 1 with a few milliseconds left. Both samples satisfy the trip's condition.
Expected: no trip aborts with `superseded`.
Got: the alarm aborts the trip if that is not yet in the applied log. The `once` rule does not fire again.
Control: the alarm's deadline is 2 s instead of 50 ms.
"""

import time
from datetime import UTC, datetime, timedelta

from harness import Case, PromiseBroken, run_case

LINE_COUNT = 1000
SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE command (site integer, line integer, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_line integer) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (1, p_line), (2, p_line); END $$;
CREATE PROCEDURE raise_alarm(p_line integer) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (0, p_line); END $$;
CREATE RULE trip AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(trip_line(NEW.line), criticality => 15, repeat => 'once');
CREATE RULE alarm AS ON UPDATE TO flow WHERE NEW.mw > 1500
DO ALSO SELECT trigger_transaction(raise_alarm(NEW.line), criticality => 1, deadline => '{deadline}');
"""


def check_trips(case: Case) -> None:
    client = case.start_cluster().connect_client()
    client.apply_definitions(SCHEMA.format(deadline="2s" if case.is_control else "50ms"))
    for line in range(LINE_COUNT):
        sampled_at = datetime.now(UTC) - timedelta(milliseconds=47 + line % 100 * 0.03)
        client.publish_readings(
            "flow", [(0, line, 1200.0, sampled_at - timedelta(milliseconds=20)), (0, line, 1600.0, sampled_at)]
        )
        time.sleep(0.005)
    time.sleep(1)
    [(count,)] = client.execute_sql(
        "SELECT count(*) FROM firmdb_transactions WHERE rule_name = 'trip' AND reason = 'superseded'"
    ).rows
    if count:
        raise PromiseBroken(f"{count} of {LINE_COUNT} trips were superseded by an alarm of criticality 1")


run_case(check_trips)
