"""docs/operations.md: a restore keeps an open episode, "so a lasting condition causes no second action".

Trigger:  a rule without a condition sums two lines, and has shed 50 MW for their overload. A backup is restored, and
          the overload lasts. The rule's own line reports first.
Expected: 50 MW stay shed.
Got:      100 MW. The restored site does not know the other line, so the first probe sums one line without an error,
          would write nothing, and ends the episode.
Control:  the cluster restarts from its own files.
"""

import shutil
import time
from datetime import UTC, datetime

from checkers.operator_support import write_backup
from harness import Case, Cluster, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE relief (site int PRIMARY KEY, shed_mw int) WITH (site_column = site);
CREATE PROCEDURE check_corridor() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 0) > 1000 THEN
        UPDATE relief SET shed_mw = shed_mw + 50 WHERE site = 0;
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow WHERE NEW.line = 1 DO ALSO SELECT trigger_transaction(check_corridor());
"""


def publish_overload(cluster: Cluster) -> list[tuple[int]]:
    """Returns the rows of `relief` afterwards."""
    with cluster.connect_client() as client:
        for _ in range(10):
            for line in (1, 2):
                client.publish_readings("flow", [(0, line, 600.0, datetime.now(UTC))])
                time.sleep(0.1)
        return client.execute_sql("SELECT shed_mw FROM relief").rows


def check_relief(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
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
