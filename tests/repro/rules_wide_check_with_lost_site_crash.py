"""A check that exceeds a limit aborts with `limit_exceeded`, also if it has skipped a site.

Trigger: a rule's check counts the fresh readings of 38,000 sensors with 64-character names, using `is_reachable`.
Site 2 is down.
Expected: the check gets an outcome, and every other node keeps running.
Got: its abort record has all readings used and exceeds a log entry. Site 0's leader fails an assertion. The next
leader runs the firing again and fails too, so site 0 loses its majority.
Control: site 2 is up.
"""

import contextlib
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE sensor (site integer, name text, value float8, sampled_at timestamptz, PRIMARY KEY (site, name))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1min');
CREATE PROCEDURE check_grid() LANGUAGE plpgsql AS $$
BEGIN PERFORM count(*) FROM sensor WHERE value > 1000 AND is_fresh(sampled_at) AND is_reachable(site); END $$;
CREATE RULE overload AS ON UPDATE TO sensor WHERE NEW.value > 1000
DO ALSO SELECT trigger_transaction(check_grid(), criticality => 15, deadline => '20s');
"""


def check_nodes(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    for first in range(0, 38_000, 1000):
        client.publish_readings(
            "sensor", [(index % 2, f"{index:064}", 1.0, datetime.now(UTC)) for index in range(first, first + 1000)]
        )
    if not case.is_control:
        cluster.kill_nodes(*cluster.get_site_nodes(2))
        time.sleep(1)
    with contextlib.suppress(case.firmdb.PublishError):
        client.publish_readings("sensor", [(0, "line 1", 1200.0, datetime.now(UTC))])
    wait_until(lambda: len(cluster.get_exited_nodes()) > 1, 6)
    expect_equal("exited nodes", cluster.get_exited_nodes(), {})
    [outcome] = client.execute_sql("SELECT status, reason FROM firmdb_transactions WHERE site = 0").rows
    return str(outcome)


run_case(check_nodes)
