"""docs/sql.md, Retiring sensors: DELETE "ends the sensors' episodes", and "a later sample registers the sensor again".

Trigger: no fault. A sensor of site 1 has an open episode. An operator at site 0, 40 ms away, retires it. Once that
DELETE is acknowledged, the sensor's replacement reports a higher overload.
Expected: `overload` fires for the new sensor, and `jump` does not, because a first sample has no OLD.
Got: `overload` stays silent for as long as that overload lasts, and `jump` fires on the retired sensor's value. Site 1
had not yet heard of the commit when the sample arrived, and it ends no episode once a later sample is stored.
Control: the replacement reports 0.5 s later.
"""

import time
from datetime import UTC, datetime

from checkers.rules_support import query_rows
from harness import Case, expect_equal, run_case

NETWORK = "[network]\nrtt_ms = [[0, 40, 10], [40, 0, 40], [10, 40, 0]]\n"
SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE action (site integer, line integer, rule text, mw float8, PRIMARY KEY (site, line, rule, mw))
    WITH (site_column = site);
CREATE PROCEDURE record_action(p_line integer, p_rule text, p_mw float8) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO action VALUES (1, p_line, p_rule, p_mw); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(record_action(NEW.line, 'overload', NEW.mw));
CREATE RULE jump AS ON UPDATE TO flow WHERE NEW.mw - OLD.mw > 300
DO ALSO SELECT trigger_transaction(record_action(NEW.line, 'jump', NEW.mw));
"""


def check_retirement(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1, settings=NETWORK)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    assert cluster.wait_until_healthy()
    operator, feed = cluster.connect_client(0), cluster.connect_client(1)
    operator.apply_definitions(SCHEMA)
    for line in range(5):
        feed.publish_readings("flow", [(1, line, 1100.0, datetime.now(UTC))])
        time.sleep(0.5)
        assert operator.execute_sql("DELETE FROM flow WHERE site = 1 AND line = $1", [line]).affected_row_count == 1
        if case.is_control:
            time.sleep(0.5)
        for _ in range(5):
            feed.publish_readings("flow", [(1, line, 1500.0, datetime.now(UTC))])
            time.sleep(0.2)
        expect_equal(
            f"actions of line {line}",
            query_rows(case, feed, f"SELECT rule, mw FROM action WHERE site = 1 AND line = {line}"),
            [("overload", 1100.0), ("overload", 1500.0)],
        )


run_case(check_retirement)
