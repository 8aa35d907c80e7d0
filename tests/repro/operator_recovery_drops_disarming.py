"""docs/promises.md, P1: a transaction is atomic, and a recovery gives up only the commits that its source lacks.

Trigger:  site 2 is cut off. One transaction there stores a work permit and disarms the line's reclosing rule. Site 2 is
          then lost, and recovered from its replica, which has that commit.
Expected: the rule stays disarmed, as the permit stays; or the report names the rule.
Got:      the permit is loaded, the rule is armed, and it closes the breaker of the line under work. The report says
          that only later commits are lost. (docs/site-recovery.md says that the arming comes from the other sites.)
Control:  site 2 restarts from its own directory.
"""

import time
from datetime import UTC, datetime

from checkers.operator_support import destroy_site, recover_sites
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE voltage (site int PRIMARY KEY, kv float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site int PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE TABLE work_permit (site int PRIMARY KEY) WITH (site_column = site);
CREATE PROCEDURE close_breaker(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_closed = true WHERE site = p_site;
END $$;
CREATE RULE automatic_reclosing AS ON UPDATE TO voltage WHERE NEW.kv < 1
DO ALSO SELECT trigger_transaction(close_breaker(NEW.site));
"""
LOST_NODE = (2, 0)


def check_breaker(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(2)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (2, false)")
    cluster.cut_links([LOST_NODE], [(0, 0), (1, 0)])
    time.sleep(0.5)
    with client.begin_transaction() as transaction:
        transaction.execute_sql("INSERT INTO work_permit VALUES (2)")
        transaction.execute_sql("CALL disarm_rule('automatic_reclosing')")
    time.sleep(1)

    report = ""
    if case.is_control:
        cluster.kill_nodes(LOST_NODE)
        cluster.repair_links()
        cluster.start_nodes(LOST_NODE)
    else:
        directory = destroy_site(cluster, 2)
        cluster.repair_links()
        report = recover_sites(cluster, [2], "replica", directory)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client(2)
    expect_equal("work permits", client.execute_sql("SELECT site FROM work_permit").rows, [(2,)])
    for _ in range(5):
        client.publish_readings("voltage", [(2, 0.0, datetime.now(UTC))])
        time.sleep(0.2)
    if "automatic_reclosing" not in report:
        rows = client.execute_sql("SELECT is_closed FROM breaker").rows
        expect_equal(f"is_closed after {report!r}", rows, [(False,)])


run_case(check_breaker)
