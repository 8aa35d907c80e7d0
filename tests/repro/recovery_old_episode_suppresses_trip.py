"""docs/site-recovery.md, What a site keeps: old episodes are dropped, since they would suppress a trip.

Trigger:  a line at site 2 is overloaded at the backup. Its rule trips the local breaker. The overload ends, and the
          site runs for 65 s with only local transactions. It is then lost and recovered from that backup, the operator
          closes the breaker, and the line's next samples show a new overload.
Expected: the rule trips the breaker, as on 58365e87.
Got:      no trip. Only a later commit that site 2 shared with another site counts as evidence of the backup's age.
Control:  site 2 shares one commit with site 0 after the 65 s.
"""

import time
from datetime import UTC, datetime

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = at, valid_for = '2s');
CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE trip(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_open = true WHERE site = p_site;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(trip(NEW.site));
"""


def check_trip(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)

    def publish_flow(mw: float, sample_count: int) -> None:
        with cluster.connect_client(2) as feed:
            for _ in range(sample_count):
                feed.publish_readings("flow", [(2, 1, mw, datetime.now(UTC))])
                time.sleep(0.5)

    with cluster.connect_client(2) as client:
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO breaker VALUES (0, false), (2, false)")
        publish_flow(1500, 1)
        backup_file = write_backup(cluster)
        publish_flow(100, 130)
        if case.is_control:
            client.execute_sql("UPDATE breaker SET is_open = false")
    destroy_site(cluster, 2)
    print(recover_sites(cluster, [2], "backup", backup_file))
    with cluster.connect_client(2) as client:
        client.execute_sql("UPDATE breaker SET is_open = false WHERE site = 2")
        publish_flow(2000, 6)
        rows = client.execute_sql("SELECT is_open FROM breaker WHERE site = 2").rows
    expect_equal("is_open after 3 s of a new overload", rows, [(True,)])


run_case(check_trip)
