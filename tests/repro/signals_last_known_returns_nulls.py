"""docs/signals.md, Failed sensors: last_known() has a sensor's last sample with data, and a sensor that was released
before the table had history still fails the query.

Trigger: no fault. One of two tie lines stops reporting, and is released. The operator gives the table a history in
order to use last_known(). The sensor then comes back and reports missing data (a NaN), as a PMU without a time lock
does.
Expected: the sum has that line's last 700 MW, or the query fails with `stale_reading`.
Got: the query commits with a NULL for that line, so the corridor's sum is 500 MW instead of 1,200 MW.
Control: the sensor reports no NaN.
"""

import math

from checkers.signals_support import get_time, run_feed
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE tie_flow (site integer, line integer, mw float8 NOT NULL, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
"""


def check_sum(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)

    def publish_healthy_line(duration_seconds: float) -> None:
        run_feed(client, "tie_flow", lambda sampled_at, _: [(0, 1, 500.0, sampled_at)], duration_seconds, 0.05)

    client.publish_readings("tie_flow", [(0, 2, 700.0, get_time())])
    publish_healthy_line(6)
    client.apply_definitions("ALTER TABLE tie_flow SET (history = '10s')")
    publish_healthy_line(1)
    if not case.is_control:
        client.publish_readings("tie_flow", [(0, 2, math.nan, get_time())])
    publish_healthy_line(0.3)
    try:
        rows = client.execute_sql("SELECT line, mw FROM tie_flow WHERE site = 0 AND last_known(sampled_at)").rows
        total = client.execute_sql("SELECT sum(mw) FROM tie_flow WHERE site = 0 AND last_known(sampled_at)").rows
    except case.firmdb.StaleReadingError as error:
        return f"the query failed: {error}"
    if total != [(1200.0,)]:
        raise PromiseBroken(f"sum(mw) is {total}, from the rows {rows} of a NOT NULL column")
    return f"sum(mw) is {total}"


run_case(check_sum)
