"""One sample fires a valid procedure that kills the site's leader, and then its successor.

Trigger: after a lock-free UPDATE, `IF NOT FOUND AND (subquery)` short-circuits a subquery that names a missing
reading (line 1) before a fresh one (line 2). Line 2 stays cached as "not read yet" with no read pending, so a later
IF on it fails `FIRMDB_ASSERT(!execution.is_suspended)`. The next leader inherits the firing.
Expected: no node exits.
Got: two of three replicas abort, and the site has no majority.
Control: line 1 has reported too.
"""

import contextlib
from datetime import UTC, datetime

import harness

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE alarm (site int PRIMARY KEY, is_raised boolean) WITH (site_column = site);
CREATE TABLE breaker (site int, line int, is_open boolean, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE protect_line() LANGUAGE plpgsql AS $$
BEGIN
  UPDATE alarm SET is_raised = true WHERE site = 0;
  IF NOT FOUND AND (SELECT sum(mw) FROM flow WHERE site = 0 AND line IN (1, 2)) > 1500 THEN
    INSERT INTO alarm VALUES (0, true);
  END IF;
  IF (SELECT mw FROM flow WHERE site = 0 AND line = 2) > 900 THEN
    UPDATE breaker SET is_open = true WHERE site = 0 AND line = 2;
  END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900 DO ALSO SELECT trigger_transaction(protect_line());
"""


def check_nodes(case: harness.Case) -> None:
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO alarm VALUES (0, false)")
    client.execute_sql("INSERT INTO breaker VALUES (0, 2, false)")
    if case.is_control:
        client.publish_readings("flow", [(0, 1, 100.0, datetime.now(UTC))])
    with contextlib.suppress(case.firmdb.PublishError):
        client.publish_readings("flow", [(0, 2, 1000.0, datetime.now(UTC))])
    harness.wait_until(lambda: len(cluster.get_exited_nodes()) > 1, 2)
    harness.expect_equal("exited nodes", cluster.get_exited_nodes(), {})


harness.run_case(check_nodes)
