"""firmdb_transactions has one row for an id, and a scan agrees with a lookup.

Trigger: site 1's datagrams are lost while site 0 hands it a child, which commits there. The link is then repaired.
Expected: one row for the child, `committed`.
Got: a scan also has a row `outcome_unknown` at site 0, for good; the same query with `id = $1` lacks that row.
Control: no link is cut.
"""

import time

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (1); END $$;
CREATE PROCEDURE plan_shedding() LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO t VALUES (0);
    PERFORM trigger_transaction(shed_load(), site => 1, deadline => '1s');
END $$;
"""


def check_rows(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    with client.begin_transaction(timeout=5) as transaction:
        transaction.execute_sql("CALL plan_shedding()")
        if not case.is_control:
            cluster.cut_links([(1, 0)], [(0, 0), (2, 0)], is_one_way=True)
    time.sleep(1.5)
    cluster.repair_links()
    time.sleep(2)
    query = "SELECT id, site, status FROM firmdb_transactions WHERE "
    scanned_rows = client.execute_sql(query + "procedure_name = 'shed_load'").rows
    assert scanned_rows
    expect_equal(
        "the scan, against the lookup", scanned_rows, client.execute_sql(query + "id = $1", [scanned_rows[0][0]]).rows
    )


run_case(check_rows)
