"""disarm_rule in an open block commits without a warning and disarms nothing, if the rule was recreated.

The script that drops and recreates the rule has returned before the CALL. The rule then trips the breaker.
Control: the block starts after the script.
"""

import time
from datetime import UTC, datetime

import psycopg
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
  WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE command (site int, line int, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE trip(line int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, line); END $$;
"""
RULE = """DROP RULE IF EXISTS overload ON flow;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900 DO ALSO SELECT trigger_transaction(trip(NEW.line));"""


def check_disarming(case: Case) -> str | None:
    cluster = case.start_cluster(site_count=2, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA + RULE)
    session = psycopg.connect(cluster.start_gateway())
    notices: list[str] = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    if not case.is_control:
        session.execute("SELECT name FROM firmdb_rules")
    client.apply_definitions(RULE)
    time.sleep(1)
    try:
        session.execute("CALL disarm_rule('overload')")
        session.commit()
    except psycopg.Error as error:
        return f"the call failed: {error}"
    assert not notices, notices
    client.publish_readings("flow", [(0, 7, 1000.0, datetime.now(UTC))])
    time.sleep(1)
    expect_equal("trips after the committed disarm_rule", client.execute_sql("SELECT * FROM command").rows, [])
    return None


run_case(check_disarming)
