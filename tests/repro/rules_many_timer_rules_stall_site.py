"""The limit of 1,000 rules for one table, event and key (docs/sql.md "Limits").

Trigger: 1,000 timer rules with a period of 1 s, one for each feeder. A first argument sets another count.
With `sensor` as the second, the rules are on one sensor instead, which sends one sample a second.
Expected: 1,000 firings a second are a light load, and calls of criticality 15 commit.
Got: the leader's time for one event is cubic in the number of rules that fire. It loses its leadership, the next
leader repeats the work, and the site serves almost nothing.
Control: one timer rule triggers the same 1,000 transactions through its children.
"""

import contextlib
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE feeder (site integer, id integer, poll_count bigint NOT NULL, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE poll_feeder(p_id integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET poll_count = poll_count + 1 WHERE site = 0 AND id = p_id; END $$;
CREATE PROCEDURE poll_group(p_first integer) LANGUAGE plpgsql AS $$
BEGIN FOR i IN 0..249 LOOP PERFORM trigger_transaction(poll_feeder(p_first + i)); END LOOP; END $$;
CREATE PROCEDURE poll_all() LANGUAGE plpgsql AS $$
BEGIN FOR i IN 0..3 LOOP PERFORM trigger_transaction(poll_group(250 * i)); END LOOP; END $$;
"""
RULE = (
    "CREATE RULE poll_{} AS ON UPDATE TO {} DO ALSO SELECT trigger_transaction({}, repeat => '1s', criticality => 1);"
)


def check_availability(case: Case) -> str:
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    rule_count = int(case.arguments[0]) if case.arguments else 1000
    table = "flow" if "sensor" in case.arguments else "firmdb_timer"
    client.execute_sql("INSERT INTO feeder VALUES " + ", ".join(f"(0, {index}, 0)" for index in range(1001)))
    actions = ["poll_all()"] if case.is_control else [f"poll_feeder({index})" for index in range(rule_count)]
    with contextlib.suppress(case.firmdb.OutcomeUnknownError):
        client.apply_definitions("".join(RULE.format(index, table, action) for index, action in enumerate(actions)))
    call_count = commit_count = 0
    end_time = time.monotonic() + 15
    while time.monotonic() < end_time:
        call_count += 1
        with contextlib.suppress(case.firmdb.Error):
            if table == "flow":
                client.publish_readings("flow", [(0, 1.0, datetime.now(UTC))])
            client.call_procedure("poll_feeder", [1000], timeout=0.3, criticality=15)
            commit_count += 1
        time.sleep(0.33 - time.monotonic() % 0.33)
    election_count = sum(cluster.read_log(node).count("leadership_gained") for node in cluster.nodes) - 1
    summary = f"{commit_count} of {call_count} critical calls committed; {election_count} elections"
    if commit_count < 0.8 * call_count:
        raise PromiseBroken(summary)
    return summary


run_case(check_availability)
