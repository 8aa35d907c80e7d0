"""A `once` rule with another home acts in an overload that outlasts a restart of the sensor's site.

Trigger: the rule has `site => 1`. The sensor's site restarts before its handoff arrives. The overload continues.
Expected: the line is tripped.
Got: site 1 aborts the firing because of the restart of site 0, and no later sample of the episode fires.
Control: the rule has the default `repeat`.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_closed = false WHERE site = 1; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
DO ALSO SELECT trigger_transaction(trip_line(), site => 1, repeat => '%s');
"""


def check_trip(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % ("until_committed" if case.is_control else "once"))
    client.execute_sql("INSERT INTO breaker VALUES (1, true)")
    client.publish_readings("flow", [(0, 100.0, datetime.now(UTC))])
    # A one-way cut stands for the loss of the last datagrams of a site that fails.
    cluster.cut_links([(0, 0)], [(1, 0), (2, 0)], is_one_way=True)
    client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
    cluster.kill_nodes((0, 0))
    cluster.repair_links()
    cluster.start_nodes((0, 0))
    assert cluster.wait_until_healthy()
    for _ in range(10):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.2)
    outcomes = client.execute_sql(
        "SELECT site, status, message FROM firmdb_transactions WHERE status <> 'committed'"
    ).rows
    expect_equal(f"is_closed after {outcomes}", client.execute_sql("SELECT is_closed FROM breaker").rows, [(False,)])


run_case(check_trip)
