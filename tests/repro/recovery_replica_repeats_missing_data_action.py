"""docs/site-recovery.md, What a site keeps: a recovery loads the episodes, so a lasting condition does not act again.

Trigger:  a sensor at site 2 reports a value and then only NaN. Its expiry rule sheds 50 MW. Site 2 is lost, and
          recovered from its replica. The sensor still reports NaN.
Expected: 50 MW are shed. The report has a `kept_episode` line.
Got:      100 MW: the sensor was loaded with its last value as its sample, so the next NaN is a new failure.
Control:  the source is a backup.
"""

import math
import time
from datetime import UTC, datetime

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = at, valid_for = '5s');
CREATE TABLE feeder (site int PRIMARY KEY, shed_mw int) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET shed_mw = shed_mw + 50 WHERE site = 0;
END $$;
CREATE RULE sensor_failure AS ON DELETE TO flow DO ALSO SELECT trigger_transaction(shed_load());
"""


def check_episode(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)

    def publish_samples(*values: float) -> None:
        with cluster.connect_client(2) as feed:
            for mw in values:
                feed.publish_readings("flow", [(2, 1, mw, datetime.now(UTC))])
                time.sleep(0.3)

    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 0)")
    publish_samples(100.0, math.nan, math.nan)
    backup_file = write_backup(cluster)
    directory = destroy_site(cluster, 2)
    print(recover_sites(cluster, [2], *(("backup", backup_file) if case.is_control else ("replica", directory))))
    publish_samples(math.nan, math.nan, math.nan)
    expect_equal("MW shed for one failure", client.execute_sql("SELECT shed_mw FROM feeder").rows, [(50,)])


run_case(check_episode)
