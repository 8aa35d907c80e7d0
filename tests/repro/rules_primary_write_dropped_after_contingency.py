"""A committed action takes effect, unless that action has written before in its episode.

Trigger: an action opens a breaker at site 2 and triggers the closing of a tie. Site 2 is cut off for a moment, so
the contingency raises an alarm and triggers a report to site 2, which fails too. The overload outlasts the repair.
Expected: either the action commits with its write, or it does not run. The tie closes only if the breaker opened.
Got: the contingency's write counts as the action's. The action is reported as committed with its write dropped,
and its child closes the tie while the breaker is still closed.
Control: the contingency triggers no report.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE command (site integer, id text, name text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE send_command(p_site integer, p_name text) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (p_site, transaction_id(), p_name); END $$;
CREATE PROCEDURE reroute_load() LANGUAGE plpgsql AS $$
BEGIN CALL send_command(2, 'open breaker'); PERFORM trigger_transaction(send_command(1, 'close tie')); END $$;
CREATE PROCEDURE raise_alarm() LANGUAGE plpgsql AS $$ BEGIN CALL send_command(0, 'alarm'); {report_statement} END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(reroute_load(), deadline => '500ms', contingency => raise_alarm());
"""


def check_commands(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(
        SCHEMA.format(
            report_statement="" if case.is_control else "PERFORM trigger_transaction(send_command(2, 'report'));"
        )
    )
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    for index in range(8):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.3)
        if index == 0:
            cluster.repair_links()
    commands = [name for (name,) in client.execute_sql("SELECT name FROM command").rows]
    [(commit_count,)] = client.execute_sql(
        "SELECT count(*) FROM firmdb_transactions WHERE procedure_name = 'reroute_load' AND status = 'committed'"
    ).rows
    if (commit_count or "close tie" in commands) and "open breaker" not in commands:
        raise PromiseBroken(f"reroute_load committed {commit_count} times, and the commands are {commands}")


run_case(check_commands)
