"""docs/rules.md, Events: a timer rule fires "once in each `repeat`, at each site".

Trigger:  a timer rule with a period of 366 days has acted at site 2, on rows of sites 1 and 2. Site 2 is then lost, and
          recovered from its replica, which has every commit.
Expected: both counts stay 1, as after a restart or a restore.
Got:      both are 2. The report lists nothing.
Control:  site 2 restarts from its own directory.
"""

import time

from checkers.operator_support import destroy_site, recover_sites
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE accrual (site int PRIMARY KEY, run_count int) WITH (site_column = site);
CREATE PROCEDURE add_accrual() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accrual SET run_count = run_count + 1 WHERE site IN (1, 2);
END $$;
"""
RULE = """
CREATE RULE yearly AS ON UPDATE TO firmdb_timer WHERE NEW.site = 2
DO ALSO SELECT trigger_transaction(add_accrual(), repeat => '366 days', deadline => '5s');
"""
LOST_NODE = (2, 0)


def check_counts(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO accrual VALUES (1, 0), (2, 0)")
    client.apply_definitions(RULE)
    time.sleep(2)
    assert client.execute_sql("SELECT run_count FROM accrual").rows == [(1,), (1,)]

    if case.is_control:
        cluster.kill_nodes(LOST_NODE)
        cluster.start_nodes(LOST_NODE)
    else:
        recover_sites(cluster, [2], "replica", destroy_site(cluster, 2))
    assert cluster.wait_until_healthy()
    time.sleep(3)
    expect_equal("run_count at sites 1 and 2", client.execute_sql("SELECT run_count FROM accrual").rows, [(1,), (1,)])


run_case(check_counts)
