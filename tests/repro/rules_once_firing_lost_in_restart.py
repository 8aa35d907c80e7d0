"""A `once` rule acts in an overload that outlasts a restart of its site.

Trigger: all replicas of a site restart while the rule's firing waits for a lock. The overload continues.
Expected: the line is tripped.
Got: the restart expires the firing's reading, the firing aborts, and no later sample of the episode fires.
Control: the rule has the default `repeat`.
"""

import contextlib
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_closed = false WHERE site = 0; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
DO ALSO SELECT trigger_transaction(trip_line(), repeat => '%s');
"""


def check_trip(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % ("until_committed" if case.is_control else "once"))
    client.execute_sql("INSERT INTO breaker VALUES (0, true)")
    with contextlib.suppress(case.firmdb.Error), client.begin_transaction(criticality=15, timeout=30) as block:
        block.execute_sql("SELECT is_closed FROM breaker WHERE site = 0 FOR UPDATE")
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        cluster.kill_nodes(*cluster.get_site_nodes(0))
        cluster.start_nodes(*cluster.get_site_nodes(0))
        assert cluster.wait_until_healthy()
    for _ in range(10):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.2)
    expect_equal("is_closed", client.execute_sql("SELECT is_closed FROM breaker WHERE site = 0").rows, [(False,)])


run_case(check_trip)
