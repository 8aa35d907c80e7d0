"""A retry runs the child that failed and not the one that wrote; a shadow rule changes no live result.

Trigger: an action sets an alarm flag and triggers shedding at sites 1 and 2. Site 2 is cut off for a moment.
A shadow rule watches the flag's change, so it takes position 0 in the first firing only.
Expected: each site sheds once.
Got: the positions shift in the retry. Site 1 sheds twice, and site 2 never.
Any trigger that only some firings reach has this effect.
Control: there is no shadow rule.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE alarm (site integer PRIMARY KEY, is_raised boolean) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE alarm SET is_raised = true WHERE site = 0;
    PERFORM trigger_transaction(shed_load(1));
    PERFORM trigger_transaction(shed_load(2));
END $$;
CREATE PROCEDURE page_operator() LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), deadline => '500ms');
"""
SHADOW_RULE = """CREATE RULE trial_page AS ON UPDATE TO alarm WHERE NEW.is_raised AND NOT OLD.is_raised
DO ALSO SELECT trigger_transaction(page_operator(), shadow => true);"""


def check_shedding(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA + ("" if case.is_control else SHADOW_RULE))
    client.execute_sql("INSERT INTO alarm VALUES (0, false)")
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    for index in range(8):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.3)
        if index == 0:
            cluster.repair_links()
    expect_equal("(site, shed_count)", client.execute_sql("SELECT * FROM relief").rows, [(1, 1), (2, 1)])


run_case(check_shedding)
