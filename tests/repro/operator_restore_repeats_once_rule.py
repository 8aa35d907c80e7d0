"""After a restore, a `once` rule does not act again on an overload that has lasted since before the backup.

Trigger:  the rule has acted before the backup, whose rows have its effect. That is restored, and the overload lasts.
Expected: the count stays 1.
Got:      it is 2, because a backup has no episodes of sensors.
Control:  the cluster restarts from its own files.
"""

import shutil
import time
from datetime import UTC, datetime

from harness import Case, Cluster, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN INSERT INTO relief VALUES (0, 1) ON CONFLICT (site) DO UPDATE SET shed_count = relief.shed_count + 1; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(shed_load(), repeat => 'once');
"""


def run_overload(cluster: Cluster) -> list[tuple[object, ...]]:
    """Returns the shed counts after five overloaded samples."""
    with cluster.connect_client() as client:
        for _ in range(5):
            client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
            time.sleep(0.2)
        return client.execute_sql("SELECT shed_count FROM relief").rows


def check_single_action(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
    assert run_overload(cluster) == [(1,)], "the rule should have acted"
    path = str(case.root / "grid.backup")
    cluster.run_command("backup", path).check_returncode()
    cluster.kill_nodes(*cluster.nodes)
    if not case.is_control:
        shutil.rmtree(cluster.root / "data")
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    if not case.is_control:
        cluster.run_command("restore", path).check_returncode()
    expect_equal("shed counts", run_overload(cluster), [(1,)])


run_case(check_single_action)
