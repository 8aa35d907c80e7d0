"""docs/site-recovery.md, What a site keeps: "whatever the source cannot prove is reported, and is not repeated".

Trigger:  a breaker at site 2 is closed at the backup. It then opens, and an edge rule sheds 50 MW at site 0 once.
          Site 2 is lost and recovered from that backup. The breaker is still open in its next sample.
Expected: 50 MW are shed, since the breaker has opened once.
Got:      100 MW. The backup's sample is the next one's OLD, however old it is, so the rule sees the edge again.
          58365e87 sheds 50 MW.
Control:  the backup is taken after the breaker has opened.
"""

import time
from datetime import UTC, datetime

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE breaker (site int, id int, is_closed boolean, at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = at, valid_for = '2s');
CREATE TABLE feeder (site int PRIMARY KEY, shed_mw int) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET shed_mw = shed_mw + 50 WHERE site = 0;
END $$;
CREATE RULE opening AS ON UPDATE TO breaker WHERE OLD.is_closed AND NOT NEW.is_closed
    DO ALSO SELECT trigger_transaction(shed_load());
"""


def check_edge(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)

    def publish_positions(*positions: bool) -> None:
        with cluster.connect_client(2) as feed:
            for is_closed in positions:
                feed.publish_readings("breaker", [(2, 1, is_closed, datetime.now(UTC))])
                time.sleep(0.3)

    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 0)")
    publish_positions(True, *([False, False] if case.is_control else []))
    backup_file = write_backup(cluster)
    publish_positions(False, False)
    if client.execute_sql("SELECT shed_mw FROM feeder").rows != [(50,)]:
        raise RuntimeError("the rule has not acted once before the recovery")
    destroy_site(cluster, 2)
    print(recover_sites(cluster, [2], "backup", backup_file))
    publish_positions(False, False)
    expect_equal("MW shed for one opening", client.execute_sql("SELECT shed_mw FROM feeder").rows, [(50,)])


run_case(check_edge)
