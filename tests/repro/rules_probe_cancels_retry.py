"""A rule without a condition retries its failed child while the overload lasts.

Trigger: the check sums two lines. On an overload it raises an alarm once (`UPDATE ... AND NOT is_raised; IF FOUND`) and
triggers shedding at site 2, which is cut off for the first three samples.
Expected: site 2 sheds once after the repair.
Got: the probe sees the parent's own write, finds nothing to do and ends the episode, with its failed child.
Control: the rule has a condition that every sample satisfies, so it runs no probe.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE alarm (site integer PRIMARY KEY, is_raised boolean NOT NULL) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = 2; END $$;
CREATE PROCEDURE check_corridor() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 0 AND line IN (1, 2)) > 1000 THEN
        UPDATE alarm SET is_raised = true WHERE site = 0 AND NOT is_raised;
        IF FOUND THEN PERFORM trigger_transaction(shed_load()); END IF;
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow WHERE NEW.line = 1 {condition}
DO ALSO SELECT trigger_transaction(check_corridor(), deadline => '500ms');
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(condition="AND NEW.mw > 0" if case.is_control else ""))
    client.execute_sql("INSERT INTO alarm VALUES (0, false)")
    client.execute_sql("INSERT INTO relief VALUES (2, 0)")
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    for index in range(12):
        client.publish_readings("flow", [(0, line, 600.0, datetime.now(UTC)) for line in (2, 1)])
        time.sleep(0.3)
        if index == 2:
            cluster.repair_links()
    assert client.execute_sql("SELECT is_raised FROM alarm").rows == [(True,)], "the parent did not commit"
    expect_equal("sheddings at site 2", client.execute_sql("SELECT shed_count FROM relief").rows, [(1,)])


run_case(check_retry)
