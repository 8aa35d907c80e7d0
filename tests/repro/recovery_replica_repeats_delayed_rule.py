"""docs/site-recovery.md, What a site keeps: a recovery loads the episodes, so a lasting condition does not act again.

Trigger:  a rule with a `delay` has shed 50 MW at site 0 for an overload at site 2. Site 2 is then lost, and recovered
          from its replica, which has everything. The overload lasts. Argument `pending`: the step is still waiting at
          site 0 during the recovery.
Expected: 50 MW are shed, as after a restart or a recovery from a backup.
Got:      100 MW, and the report has no line for the episode.
Control:  the source is a backup.
"""

import time
from datetime import UTC, datetime

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = at, valid_for = '10s');
CREATE TABLE feeder (site int PRIMARY KEY, shed_mw int) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET shed_mw = shed_mw + 50 WHERE site = 0;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
    DO ALSO SELECT trigger_transaction(shed_load(), deadline => '1s', {});
"""


def check_episode(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    is_pending = "pending" in case.arguments

    def publish_overload(sample_count: int) -> None:
        with cluster.connect_client(2) as feed:
            for _ in range(sample_count):
                feed.publish_readings("flow", [(2, 1, 1500.0, datetime.now(UTC))])
                time.sleep(0.5)

    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA.format("delay => '4s', site => 0" if is_pending else "delay => '300ms'"))
    client.execute_sql("INSERT INTO feeder VALUES (0, 0)")
    publish_overload(3)
    backup_file = write_backup(cluster)
    directory = destroy_site(cluster, 2)
    print(recover_sites(cluster, [2], *(("backup", backup_file) if case.is_control else ("replica", directory))))
    publish_overload(12 if is_pending else 3)
    expect_equal("MW shed for one overload", client.execute_sql("SELECT shed_mw FROM feeder").rows, [(50,)])


run_case(check_episode)
