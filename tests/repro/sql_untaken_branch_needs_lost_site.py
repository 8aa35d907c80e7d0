"""docs/promises.md: an isolated site commits its single-site transactions. A wrong prediction only restarts one.

Trigger: site 2 of 4 is lost; with the argument `island`, site 0 is cut off instead. A trip at site 0 has `IF local_kw
>= amount THEN` a local update `ELSE` an update at site 2. The local reserve suffices, so it uses only site 0. With the
argument `read`, the ELSE branch reads its row instead of sending an intent.
Expected: all calls and firings commit, as in release 974354f. Only a call that needs site 2 is refused.
Got: home predicts the ELSE branch, and refuses the transaction with site_unreachable before any guard is checked. It
learns nothing from that, so each later call and firing is refused too, for as long as the site is lost. The rule's
contingency sheds load.
Control: no site is lost.
"""

import time
from collections import Counter

import harness
import support
from checkers import sql_support

RULE = """
CREATE TABLE feeder (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN UPDATE feeder SET is_open = true WHERE site = 0; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
    DO ALSO SELECT trigger_transaction(draw_reserve(10), criticality => 15, deadline => '4s',
        contingency => shed_load());
"""
ATTEMPT_COUNT = 5


def check_local_trips(case: harness.Case) -> str:
    cluster = case.start_cluster(site_count=4, replica_count=1)
    client = cluster.connect_client(0)
    schema = sql_support.DRAW_SCHEMA
    if "read" in case.arguments:
        schema = schema.replace("kw - amount WHERE site = 2", "kw / 2 WHERE site = 2")
    client.apply_definitions(schema + RULE)
    client.execute_sql("INSERT INTO reserve VALUES (0, 1000), (2, 9000)")
    client.execute_sql("INSERT INTO feeder VALUES (0, false)")
    if not case.is_control:
        if "island" in case.arguments:
            cluster.cut_links([(0, 0)], cluster.nodes[1:])
        else:
            cluster.kill_nodes((2, 0))
        time.sleep(3)
    local_update = "UPDATE reserve SET kw = 1000 WHERE site = 0"
    assert sql_support.run_transaction(case, client.execute_sql, local_update) == "committed"

    results: Counter[str] = Counter()
    with client.follow_outcomes(0, raise_on_silence=False) as outcomes:
        for line in range(ATTEMPT_COUNT):
            client.publish_readings("flow", [(0, line, 1000.0, support.get_time())])
            outcome = next(outcome for outcome in outcomes if outcome.procedure == "draw_reserve")
            results[f"firing {outcome.status if outcome.status == 'committed' else outcome.reason}"] += 1
    for _ in range(ATTEMPT_COUNT):
        result = sql_support.run_transaction(case, client.call_procedure, "draw_reserve", [10], criticality=15)
        results[f"call {result}"] += 1
        time.sleep(0.5)
    results["open feeders"] = client.execute_sql("SELECT count(*) FROM feeder WHERE site = 0 AND is_open").rows[0][0]
    expected = {"firing committed": ATTEMPT_COUNT, "call committed": ATTEMPT_COUNT, "open feeders": 0}
    harness.expect_equal("results", dict(results), expected)
    remote_result = sql_support.run_transaction(case, client.call_procedure, "draw_reserve", [5000], timeout=2)
    harness.expect_equal("commit of a call that needs site 2", remote_result == "committed", case.is_control)
    harness.expect_equal("kw", client.execute_sql("SELECT kw FROM reserve WHERE site = 0").rows, [(900,)])
    return str(dict(results))


harness.run_case(check_local_trips)
