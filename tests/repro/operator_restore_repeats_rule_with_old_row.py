"""docs/operations.md: a restore keeps an open episode, "so a lasting condition causes no second action".

Trigger:  a rule requires two consecutive samples above its limit, and has shed 50 MW. A backup is restored, and the
          overload lasts. With the argument `history`, the rule's check counts the samples in the table's history
          instead.
Expected: 50 MW stay shed.
Got:      100 MW. The first sample has no OLD row, or no history, so it ends the restored episode. An unknown window
          ends none.
Control:  the cluster restarts from its own files.
"""

import shutil
import time
from datetime import UTC, datetime

from checkers.operator_support import write_backup
from harness import Case, Cluster, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s', history = '1min');
CREATE TABLE relief (site int PRIMARY KEY, shed_mw int) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE relief SET shed_mw = shed_mw + 50 WHERE site = 0;
END $$;
CREATE PROCEDURE check_history() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT count(*) FROM flow_history
        WHERE site = 0 AND sampled_at > event_time() - interval '50s' AND mw > 1000) >= 2
    THEN CALL shed_load(); END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow
"""
OLD_ROW_RULE = "WHERE NEW.mw > 1000 AND OLD.mw > 1000 DO ALSO SELECT trigger_transaction(shed_load())"
HISTORY_RULE = "DO ALSO SELECT trigger_transaction(check_history())"


def publish_overload(cluster: Cluster) -> list[tuple[int]]:
    """Returns the rows of `relief` afterwards."""
    with cluster.connect_client() as client:
        for _ in range(10):
            client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
            time.sleep(0.15)
        return client.execute_sql("SELECT shed_mw FROM relief").rows


def check_relief(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA + (HISTORY_RULE if "history" in case.arguments else OLD_ROW_RULE))
        client.execute_sql("INSERT INTO relief VALUES (0, 0)")
    assert publish_overload(cluster) == [(50,)]
    backup_file = write_backup(cluster)
    cluster.kill_nodes(*cluster.nodes)
    if not case.is_control:
        shutil.rmtree(cluster.root / "data")
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    if not case.is_control:
        cluster.run_command("restore", str(backup_file)).check_returncode()
    expect_equal("shed_mw", publish_overload(cluster), [(50,)])


run_case(check_relief)
