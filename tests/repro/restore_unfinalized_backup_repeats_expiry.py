"""docs/operations.md, Backup and restore: "A lasting condition causes no second action".

Trigger:  a cluster of version 7 runs this release, and is not finalized. A sensor has failed, and its expiry rule has
          shed 50 MW. A backup is taken and restored. The sensor stays silent. The run takes 70 s.
Expected: 50 MW are shed, as with 58365e87 alone, which is in $FIRMDB_RELEASE_BUILD.
Got:      100 MW after a minute: the backup has the sensor, but not the episode of its expiry.
Control:  the upgrade is finalized before the backup.
"""

import os
import signal
import time
from datetime import UTC, datetime
from pathlib import Path

from checkers.cluster_support import ShardedCluster
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = at, valid_for = '500ms');
CREATE TABLE feeder (site int PRIMARY KEY, shed_mw int) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET shed_mw = shed_mw + 50 WHERE site = 0;
END $$;
CREATE RULE sensor_failure AS ON DELETE TO flow DO ALSO SELECT trigger_transaction(shed_load());
"""


def check_restore(case: Case) -> None:
    cluster = ShardedCluster(case, [1], [1])
    cluster.start_nodes("0.0", program=Path(os.environ["FIRMDB_RELEASE_BUILD"]) / "bin/firmdb")
    cluster.require_ready()
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO feeder VALUES (0, 0)")
    cluster.kill_nodes("0.0", signal_number=signal.SIGTERM)
    cluster.start_all()
    if case.is_control:
        cluster.run_command("upgrade", "finalize").check_returncode()
    with cluster.connect_client() as client:
        client.publish_readings("flow", [(0, 1, 100.0, datetime.now(UTC))])
    time.sleep(2)
    backup_file = cluster.root / "grid.backup"
    cluster.run_command("backup", backup_file).check_returncode()
    cluster.close()

    cluster = ShardedCluster(case, [1], [1])
    cluster.start_all()
    cluster.run_command("restore", backup_file).check_returncode()
    time.sleep(64)
    with cluster.connect_client() as client:
        expect_equal("MW shed for one failure", client.execute_sql("SELECT shed_mw FROM feeder").rows, [(50,)])


run_case(check_restore)
