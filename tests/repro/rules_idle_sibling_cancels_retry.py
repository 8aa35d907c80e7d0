"""A failed child needs a retry until its parent writes or fires a new child.

Trigger: a check triggers shedding at site 1, a nested check that finds nothing to do, and above 1,100 MW shedding at
site 2, which is cut off at the first sample. One sample is 1,050 MW, and all later ones are 1,200 MW again.
Expected: site 2 sheds.
Got: the nested check counts as a new child when it is fired again, so the failure is forgotten at the lower sample.
Control: there is no nested check.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE PROCEDURE check_backup() LANGUAGE plpgsql AS $$
BEGIN IF (SELECT mw FROM flow WHERE site = 0) > 5000 THEN CALL shed_load(0); END IF; END $$;
CREATE PROCEDURE relieve_line(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM trigger_transaction(shed_load(1));
    {nested_check}
    IF p_mw > 1100 THEN PERFORM trigger_transaction(shed_load(2)); END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw), deadline => '500ms');
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(
        SCHEMA.format(nested_check="" if case.is_control else "PERFORM trigger_transaction(check_backup());")
    )
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
    time.sleep(1)
    cluster.repair_links()
    time.sleep(1)
    for mw in [1050.0] + 6 * [1200.0]:
        client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
        time.sleep(0.3)
    expect_equal("(site, shed_count)", client.execute_sql("SELECT * FROM relief").rows, [(1, 1), (2, 1)])


run_case(check_retry)
