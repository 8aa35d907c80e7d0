"""A query fails with `stale_reading` if a reading that it names by its full key is missing.

Trigger: a check names a line by `floor(p_feeder / 10)`, which is not of an integer type. That sensor never
reported.
Expected: the check aborts, and the breaker stays open.
Got: the key condition becomes a filter on a scan, so the sum silently omits the line and the breaker closes.
Control: the line is named by `p_feeder / 10`.
"""

import contextlib
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE restore_feeder(p_feeder integer) LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 0 AND (line = 1 OR line = {line})) < 1000 THEN
        UPDATE breaker SET is_closed = true WHERE site = 0;
    END IF;
END $$;
"""


def check_missing_reading(case: Case) -> None:
    client = case.start_cluster(site_count=1).connect_client()
    client.apply_definitions(SCHEMA.format(line="p_feeder / 10" if case.is_control else "floor(p_feeder / 10)"))
    client.execute_sql("INSERT INTO breaker VALUES (0, false)")
    client.publish_readings("flow", [(0, 1, 600.0, datetime.now(UTC))])
    with contextlib.suppress(case.firmdb.StaleReadingError):
        client.call_procedure("restore_feeder", [25])
    expect_equal("is_closed", client.execute_sql("SELECT is_closed FROM breaker").rows, [(False,)])


run_case(check_missing_reading)
