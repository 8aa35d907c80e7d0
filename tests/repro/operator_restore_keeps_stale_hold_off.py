"""A restore into a cluster whose definitions were dropped loses a lockout, with exit code 0.

Trigger:  a standby cluster is refreshed: its tables and procedures are dropped, and a newer backup is restored. The
          earlier backup had a hold-off that has ended, and the newer one has it running for a day.
Expected: the restore refuses the cluster, or restores the hold-off, so the next overload does not reclose the breaker.
Got:      the ended hold-off's row stays, the restored one is dropped, and the rule acts again.
Control:  the standby starts on empty directories before the second restore.
"""

import shutil
import time
from datetime import UTC, datetime

from harness import Case, Cluster, expect_equal, run_case

SCHEMA = """
CREATE TABLE breaker (site int PRIMARY KEY, reclose_count int) WITH (site_column = site);
CREATE TABLE flow (site int PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE PROCEDURE reclose() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET reclose_count = reclose_count + 1 WHERE site = 0; END $$;
"""
RULE = """CREATE OR REPLACE RULE fault AS ON UPDATE TO flow WHERE NEW.mw > 900
    DO ALSO SELECT trigger_transaction(reclose(), hold_off => '{}')"""


def publish_overload(cluster: Cluster) -> int:
    """Returns the number of reclosings so far."""
    with cluster.connect_client() as client:
        for megawatts in 100.0, 1000.0:
            client.publish_readings("flow", [(0, megawatts, datetime.now(UTC))])
            time.sleep(1)
        return client.execute_sql("SELECT reclose_count FROM breaker").rows[0][0]


def check_hold_off(case: Case) -> str:
    old_backup, new_backup = str(case.root / "old.backup"), str(case.root / "new.backup")
    cluster = case.start_cluster(site_count=1, replica_count=1)
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA + RULE.format("1s"))
        client.execute_sql("INSERT INTO breaker VALUES (0, 0)")
        assert publish_overload(cluster) == 1
        cluster.run_command("backup", old_backup).check_returncode()
        client.apply_definitions(RULE.format("1 day"))
    assert [publish_overload(cluster), publish_overload(cluster)] == [2, 2]
    cluster.run_command("backup", new_backup).check_returncode()
    cluster.close()

    standby = case.start_cluster(site_count=1, replica_count=1)
    standby.run_command("restore", old_backup).check_returncode()
    if case.is_control:
        standby.kill_nodes(*standby.nodes)
        shutil.rmtree(standby.root / "data")
        standby.start_nodes(*standby.nodes)
        assert standby.wait_until_healthy()
    else:
        with standby.connect_client() as client:
            client.apply_definitions("DROP TABLE flow; DROP PROCEDURE reclose; DROP TABLE breaker")
    result = standby.run_command("restore", new_backup)
    if result.returncode != 0:
        assert not case.is_control
        return f"refused: {result.stderr.strip()}"
    expect_equal(f"reclosings after '{result.stdout.strip()}'", publish_overload(standby), 2)
    return "the hold-off was restored"


run_case(check_hold_off)
