"""After a restore, a timer rule acts again in the same period.

Trigger:  the rule has acted before the backup, whose rows have its effect. That is restored seconds later.
Expected: the count stays 1.
Got:      it is 2.
Control:  the cluster restarts from its own files.
"""

import shutil
import time

from harness import Case, Cluster, expect_equal, run_case

SCHEMA = """
CREATE TABLE action (site int, name text, count int, PRIMARY KEY (site, name)) WITH (site_column = site);
CREATE PROCEDURE count_action(action_name text) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO action VALUES (0, action_name, 1)
    ON CONFLICT (site, name) DO UPDATE SET count = action.count + 1; END $$;
CREATE RULE periodic AS ON UPDATE TO firmdb_timer
    DO ALSO SELECT trigger_transaction(count_action('periodic'), repeat => '366 days');
"""
EXPECTED_COUNTS = [("periodic", 1)]


def read_counts(cluster: Cluster) -> list[tuple[str, int]]:
    with cluster.connect_client() as client:
        time.sleep(1.5)
        return client.execute_sql("SELECT name, count FROM action").rows


def check_counts(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
    assert read_counts(cluster) == EXPECTED_COUNTS
    path = str(case.root / "grid.backup")
    cluster.run_command("backup", path).check_returncode()
    cluster.kill_nodes(*cluster.nodes)
    if not case.is_control:
        shutil.rmtree(cluster.root / "data")
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    if not case.is_control:
        cluster.run_command("restore", path).check_returncode()
    expect_equal("action counts", read_counts(cluster), EXPECTED_COUNTS)


run_case(check_counts)
