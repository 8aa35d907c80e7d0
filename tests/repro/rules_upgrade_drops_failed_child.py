"""A failed child is retried although its parent has written under an earlier release.

Trigger:  under an earlier release ($FIRMDB_OLD_BUILD, or the first argument), the action counts an alarm, and an
          interlock rejects its child. All nodes restart with the present release, and the interlock is lifted.
Expected: the breaker opens, because the overload lasts.
Got:      each retry aborts with `not_needed`. The old episode does not say which transaction has written.
Control:  the first run has the present release too.
"""

import os
import signal
import subprocess
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean, is_locked boolean, alarm_count bigint)
    WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$
DECLARE has_lock boolean;
BEGIN
    SELECT is_locked INTO has_lock FROM breaker WHERE site = 0;
    IF has_lock THEN RAISE EXCEPTION 'interlocked'; END IF;
    UPDATE breaker SET is_open = true WHERE site = 0;
END $$;
CREATE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE breaker SET alarm_count = alarm_count + 1 WHERE site = 0;
    PERFORM trigger_transaction(trip_line(), coupling => 'sequential');
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(run_scheme());
"""
OLD_CLIENT = """
import sys, time, firmdb
from datetime import UTC, datetime
client = firmdb.Client(sys.argv[1], site=0)
client.apply_definitions(sys.argv[2])
client.execute_sql("INSERT INTO breaker VALUES (0, false, true, 0)")
client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
time.sleep(1)
assert client.execute_sql("SELECT is_open, alarm_count FROM breaker").rows == [(False, 1)]
"""


def check_retry(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1)
    cluster.build = case.build if case.is_control else Path((case.arguments or [os.environ["FIRMDB_OLD_BUILD"]])[0])
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    subprocess.run(
        [sys.executable, "-c", OLD_CLIENT, str(cluster.file), SCHEMA],
        env={"PYTHONPATH": str(cluster.build / "python"), "PYTHONDONTWRITEBYTECODE": "1"},
        check=True,
    )
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)
    cluster.build = case.build
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.execute_sql("UPDATE breaker SET is_locked = false WHERE site = 0")
    for _ in range(10):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.2)
    expect_equal(
        "is_open and alarm_count", client.execute_sql("SELECT is_open, alarm_count FROM breaker").rows, [(True, 1)]
    )


run_case(check_retry)
