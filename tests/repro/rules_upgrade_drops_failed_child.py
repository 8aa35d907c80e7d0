"""A failed child is retried although its parent has written under an earlier release.

Trigger:  under an earlier release, the action counts an alarm, and an
          interlock rejects its child. All nodes restart with the present release, and the interlock is lifted.
Expected: the breaker opens, because the overload lasts.
Got:      each retry aborts with `not_needed`. The old episode does not say which transaction has written.
Control:  the first run has the present release too.

The archive beside this file has the directories as commit 825fe29 wrote them. `--old-build DIRECTORY` writes it anew.
"""

import os
import signal
import subprocess
import sys
import tarfile
import time
from datetime import UTC, datetime
from pathlib import Path
from unittest import mock

from harness import Case, Cluster, expect_equal, run_case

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
import select, sys, firmdb
from datetime import UTC, datetime
client = firmdb.Client(sys.argv[1], site=0)
client.apply_definitions(sys.argv[2])
client.execute_sql("INSERT INTO breaker VALUES (0, false, true, 0)")
client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
select.select([], [], [], 1)  # time.sleep() fails under libfaketime.
assert client.execute_sql("SELECT is_open, alarm_count FROM breaker").rows == [(False, 1)]
"""


SETTINGS = "preallocated_log_bytes = 4194304\n"
ARCHIVE = Path(__file__).with_suffix(".tar.xz")
# The logged timestamps must precede the clock of every machine that runs the script.
PAST_CLOCK = {
    "LD_PRELOAD": "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1",
    "FAKETIME": "-5y",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}


def write_failed_child(cluster: Cluster) -> None:
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    subprocess.run(
        [sys.executable, "-c", OLD_CLIENT, str(cluster.file), SCHEMA],
        env={**os.environ, "PYTHONPATH": str(cluster.build / "python"), "PYTHONDONTWRITEBYTECODE": "1"},
        check=True,
    )
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)


def write_archive(case: Case, old_build: Path) -> None:
    with mock.patch.dict(os.environ, PAST_CLOCK):
        cluster = Cluster(old_build, case.root / "old", replica_count=1, settings=SETTINGS)
        write_failed_child(cluster)
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        archive.add(cluster.root / "data", "data")


def check_retry(case: Case) -> None:
    if "--old-build" in case.arguments:
        write_archive(case, Path(case.arguments[case.arguments.index("--old-build") + 1]).resolve())
    cluster = case.create_cluster(replica_count=1, settings=SETTINGS)
    if case.is_control:
        write_failed_child(cluster)
    else:
        with tarfile.open(ARCHIVE) as archive:
            archive.extractall(cluster.root)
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
