"""A triggered transaction has an outcome by its deadline, also in a split.

Trigger:  site 1 is cut off just before a parent commits. The parent triggers a child there, and writes only at site 0.
Expected: some site reports the child's outcome by its deadline of 1 s.
Got:      no site reports one until the repair.
Control:  no link is cut.
"""

import time

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (1); END $$;
CREATE PROCEDURE plan_shedding() LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO t VALUES (0);
    PERFORM trigger_transaction(shed_load(), site => 1, deadline => '1s');
END $$;
"""


def check_child(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    streams = [cluster.connect_client(site).follow_outcomes(raise_on_silence=False) for site in range(3)]

    def read_child_statuses() -> list[str]:
        time.sleep(3)
        outcomes = []
        for stream in streams:
            while outcome := stream.read_record(0.2):
                outcomes.append(outcome)
        return [f"{outcome.status} ({outcome.reason})" for outcome in outcomes if outcome.procedure == "shed_load"]

    with client.begin_transaction(timeout=5) as transaction:
        transaction.execute_sql("CALL plan_shedding()")
        if not case.is_control:
            cluster.cut_links([(1, 0)], [(0, 0), (2, 0)])
    if statuses := read_child_statuses():
        return f"the child's outcome is {statuses}"
    cluster.repair_links()
    statuses = read_child_statuses()
    assert statuses
    raise PromiseBroken(f"the child had no outcome 2 s after its deadline, and {statuses} after the repair")


run_case(check_child)
