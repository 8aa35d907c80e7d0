"""A restart aborts a pending trip, and the sample that is published again becomes fresh without firing it again.

Trigger: a sensor that reports only changes shows an overload. Its site restarts while the trip waits for a paused site.
The feed then publishes the same sample again, with its source timestamp.
Expected: the reading is fresh and its until_committed episode is unsatisfied, so the rule fires.
Got: the sample is accepted and fresh, and nothing trips until the sensor reports a change.
Control: the repeated sample has a new timestamp.
"""

import signal
import time

from harness import PromiseBroken, run_case, wait_until
from support import LONG_TIMEOUTS, get_time

SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 hour');
CREATE TABLE breaker (site integer PRIMARY KEY, trip_count bigint) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$
DECLARE old_count bigint;
BEGIN
    SELECT trip_count INTO old_count FROM breaker WHERE site = 1;
    UPDATE breaker SET trip_count = old_count + 1 WHERE site = 1;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 100 DO ALSO SELECT trigger_transaction(trip_line());
"""


def check_trip(case):
    cluster = case.start_cluster(site_count=2, replica_count=1, settings=LONG_TIMEOUTS)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, 0)")
    sampled_at = get_time()
    cluster.signal_nodes(signal.SIGSTOP, (1, 0))
    client.publish_readings("flow", [(0, 1, 500.0, sampled_at)])
    cluster.kill_nodes((0, 0))
    cluster.signal_nodes(signal.SIGCONT, (1, 0))
    cluster.start_nodes((0, 0))
    assert cluster.wait_until_healthy()
    time.sleep(1)
    client = cluster.connect_client()
    outcomes = client.execute_sql("SELECT status, reason FROM firmdb_transactions WHERE site = 0").rows
    assert client.execute_sql("SELECT trip_count FROM breaker").rows == [(0,)], outcomes
    result = client.publish_readings("flow", [(0, 1, 500.0, get_time() if case.is_control else sampled_at)])
    if not wait_until(lambda: client.execute_sql("SELECT trip_count FROM breaker").rows == [(1,)], 3):
        fresh_rows = client.execute_sql("SELECT mw FROM flow WHERE is_fresh(sampled_at)").rows
        raise PromiseBroken(f"no trip: accepted {result.accepted_count}, fresh {fresh_rows}, outcomes {outcomes}")


run_case(check_trip)
