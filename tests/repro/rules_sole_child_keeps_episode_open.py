"""While an unrelated site is down, a rule without a condition acts on each overload or reports it.

Trigger:  the check triggers the shedding at site 1 during an overload, and otherwise a child that clears an alarm at
          site 2 if one is set. Site 2 is down. There are three overloads, with normal samples between them.
          `nested`: the rule's action only triggers that check, so the two procedures are its grandchildren.
Expected: one action and two reports, because the failed child could as well be a second stage.
Got:      one action, and no outcome for the later overloads.
Control:  site 2 runs, so there are three actions.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE relief (site int PRIMARY KEY, shed_count int) WITH (site_column = site);
CREATE TABLE alarm (site int PRIMARY KEY, is_set boolean) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = 1; END $$;
CREATE PROCEDURE clear_alarm() LANGUAGE plpgsql AS $$
BEGIN UPDATE alarm SET is_set = false WHERE site = 2 AND is_set; END $$;
CREATE PROCEDURE check_corridor() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 0) > 1000 THEN
        PERFORM trigger_transaction(shed_load());
    ELSE
        PERFORM trigger_transaction(clear_alarm());
    END IF;
END $$;
CREATE PROCEDURE start_check() LANGUAGE plpgsql AS $$ BEGIN PERFORM trigger_transaction(check_corridor()); END $$;
CREATE RULE corridor AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction({action}(), deadline => '150ms');
"""


def check_episodes(case: Case) -> None:
    cluster = case.start_cluster(site_count=4, replica_count=1)
    client = cluster.connect_client()
    action = "start_check" if "nested" in case.arguments else "check_corridor"
    client.apply_definitions(SCHEMA.format(action=action))
    client.execute_sql("INSERT INTO relief VALUES (1, 0)")
    client.execute_sql("INSERT INTO alarm VALUES (2, false)")
    if not case.is_control:
        cluster.kill_nodes((2, 0))
    time.sleep(0.5)
    for mw in ([1500.0] * 3 + [500.0] * 5) * 3:
        client.publish_readings("flow", [(0, 1, mw, datetime.now(UTC))])
        time.sleep(0.2)
    action_count = client.execute_sql("SELECT shed_count FROM relief WHERE site = 1").rows[0][0]
    report_count = client.execute_sql(
        "SELECT count(*) FROM firmdb_transactions WHERE site = 0 AND message LIKE '%the rule does not act%'"
    ).rows[0][0]
    expect_equal("actions and reports", (action_count, report_count), (3, 0) if case.is_control else (1, 2))


run_case(check_episodes)
