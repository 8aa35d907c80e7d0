"""A transaction commits, but one of its UPDATE statements is silently left out.

Trigger: a lock-free UPDATE matches no row, and its subquery names a missing reading (line 1) before a fresh one
(line 2). The subquery's error is rightly discarded, but line 2 stays cached as "not read yet" with no read pending.
Every later statement that looks up line 2 is skipped. A short-circuited `FOUND OR (subquery)` does the same.
Expected: the call commits with both the breaker's command and its audit row, or aborts with neither.
Got: it commits the audit row without the command.
Control: line 1 has reported too.
"""

from datetime import UTC, datetime

import harness

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 minute');
CREATE TABLE watched_corridor (site int, id int, total_mw float8, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE breaker (site int, line int, is_open boolean, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE TABLE audit (site int PRIMARY KEY, note text) WITH (site_column = site);
CREATE PROCEDURE protect_line() LANGUAGE plpgsql AS $$
BEGIN
  UPDATE watched_corridor SET total_mw = (SELECT sum(mw) FROM flow WHERE site = 0 AND line IN (1, 2))
      WHERE site = 0 AND id = 7;
  UPDATE breaker SET is_open = (SELECT mw > 900 FROM flow WHERE site = 0 AND line = 2) WHERE site = 0 AND line = 2;
  INSERT INTO audit VALUES (0, 'line 2 is protected');
END $$;
"""


def check_writes(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 2, false)")
    client.publish_readings(
        "flow", [(0, line, 1000.0, datetime.now(UTC)) for line in ((1, 2) if case.is_control else (2,))]
    )
    try:
        client.call_procedure("protect_line", [])
        expected = (True, 1)
    except case.firmdb.StaleReadingError:
        expected = (False, 0)
    state = client.execute_sql("SELECT is_open, (SELECT count(*) FROM audit) FROM breaker").rows[0]
    harness.expect_equal("is_open and the number of audit rows", tuple(state), expected)


harness.run_case(check_writes)
