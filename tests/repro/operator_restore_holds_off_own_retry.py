"""docs/protection-schemes.md: a firing and its retries within an episode do not hold off each other.

Trigger:  a rule with a hold-off sheds two feeders. One is blocked, so its key is retried. A backup is restored less
          than `valid_for` (15 minutes) after the episode started. The block is removed, and the overload lasts.
Expected: the second feeder is shed, because a restore keeps an episode with its keys.
Got:      every retry aborts with `held_off`, for an hour. The restore moves the episode's start, which names the owner
          of the hold-off.
Control:  the cluster restarts from its own files.
"""

import shutil
import time
from datetime import UTC, datetime

from checkers.operator_support import write_backup
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE transformer (site int PRIMARY KEY, celsius float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '15min');
CREATE TABLE feeder (site int, id int, is_blocked boolean, shed_count int, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE shed_feeder(p_id int) LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT is_blocked FROM feeder WHERE site = 0 AND id = p_id) THEN RAISE EXCEPTION 'blocked'; END IF;
    UPDATE feeder SET shed_count = shed_count + 1 WHERE site = 0 AND id = p_id;
END $$;
CREATE PROCEDURE shed_feeders() LANGUAGE plpgsql AS $$ BEGIN
    FOR id IN 1..2 LOOP PERFORM trigger_transaction(shed_feeder(id), idempotency_key => id); END LOOP;
END $$;
CREATE RULE overheating AS ON UPDATE TO transformer WHERE NEW.celsius > 110
DO ALSO SELECT trigger_transaction(shed_feeders(), deadline => '1s', hold_off => '1h');
"""


def publish_overload(client: object) -> list[tuple[int]]:
    """Returns the feeders' shed counts afterwards."""
    for _ in range(10):
        client.publish_readings("transformer", [(0, 120.0, datetime.now(UTC))])
        time.sleep(0.15)
    return client.execute_sql("SELECT shed_count FROM feeder").rows


def check_feeders(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO feeder VALUES (0, 1, false, 0), (0, 2, true, 0)")
        assert publish_overload(client) == [(1,), (0,)]
    backup_file = write_backup(cluster)
    cluster.kill_nodes(*cluster.nodes)
    if not case.is_control:
        shutil.rmtree(cluster.root / "data")
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    if not case.is_control:
        cluster.run_command("restore", str(backup_file)).check_returncode()
    with cluster.connect_client() as client:
        client.execute_sql("UPDATE feeder SET is_blocked = false")
        expect_equal("shed counts", publish_overload(client), [(1,), (1,)])


run_case(check_feeders)
