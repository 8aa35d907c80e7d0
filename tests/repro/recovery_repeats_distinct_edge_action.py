"""docs/site-recovery.md: the next sample of a sensor without values "has no `OLD`, so no edge is repeated".

Trigger:  a rule acts on each change of a tap position, with `OLD.tap IS DISTINCT FROM NEW.tap`. The position never
          changes. Site 2 is lost, and recovered from a backup that is seconds old.
Expected: no further action.
Got:      the rule acts for every sensor at its first sample, because `OLD.tap` is NULL. 58365e87 does the same.
Control:  the site is recovered from its replica.
"""

import time
from datetime import UTC, datetime

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE transformer (site int, id int, tap int, at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = at, valid_for = '2s');
CREATE TABLE wear (site int PRIMARY KEY, operation_count int) WITH (site_column = site);
CREATE PROCEDURE count_operation() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE wear SET operation_count = operation_count + 1 WHERE site = 0;
END $$;
CREATE RULE tap_change AS ON UPDATE TO transformer WHERE OLD.tap IS DISTINCT FROM NEW.tap
    DO ALSO SELECT trigger_transaction(count_operation(), repeat => '1us');
"""


def check_edge(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(0)

    def publish_positions() -> list[tuple[int]]:
        with cluster.connect_client(2) as feed:
            for _ in range(3):
                feed.publish_readings("transformer", [(2, index, 7, datetime.now(UTC)) for index in range(5)])
                time.sleep(0.3)
        return client.execute_sql("SELECT operation_count FROM wear").rows

    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO wear VALUES (0, 0)")
    expected = publish_positions()
    backup_file = write_backup(cluster)
    replica_directory = destroy_site(cluster, 2)
    print(
        recover_sites(cluster, [2], *(("replica", replica_directory) if case.is_control else ("backup", backup_file)))
    )
    expect_equal("operation_count without a change", publish_positions(), expected)


run_case(check_edge)
