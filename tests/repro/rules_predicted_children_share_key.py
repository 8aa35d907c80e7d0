"""docs/rules.md, Retries: each child of the rule's transaction has its own key, and a `failed` key starts again.

Trigger: a rule's check reads a flow at site 1, 20 ms away, and triggers shed_load() for two feeders, each with its own
idempotency_key. Those read a voltage at site 2, 80 ms away, and trigger the write. The second feeder's write fails for
1.5 s, because its breaker is not ready. The overload lasts. No node or link fails.
Expected: both feeders shed once.
Got: the second never does. Home predicts both children without their keys, and adopts them as the real ones. Their
children then share the default key, which the first feeder's write makes `written`.
Control: the check reads the flow at its own site, so nothing is predicted.
"""

import time

from checkers.leads_support import Feed, OutcomeLog, query_rows, start_emulated_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '3s');
CREATE TABLE voltage (site integer PRIMARY KEY, kv float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '3s');
CREATE TABLE feeder (site integer, id integer, shed_count integer, is_ready boolean, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE shed_feeder(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
    IF NOT (SELECT is_ready FROM feeder WHERE site = 0 AND id = p_id) THEN RAISE EXCEPTION 'not ready'; END IF;
    UPDATE feeder SET shed_count = shed_count + 1 WHERE site = 0 AND id = p_id;
END $$;
CREATE PROCEDURE shed_load(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT kv FROM voltage WHERE site = 2) < 380 THEN PERFORM trigger_transaction(shed_feeder(p_id)); END IF;
END $$;
CREATE PROCEDURE check_flow() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT mw FROM flow WHERE site = %d) > 1000 THEN
        PERFORM trigger_transaction(shed_load(1), idempotency_key => 'feeder 1');
        PERFORM trigger_transaction(shed_load(2), idempotency_key => 'feeder 2');
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.site = 0 AND NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_flow(), deadline => '1s');
"""


def check_retry(case: Case) -> None:
    cluster = start_emulated_cluster(case, 20, 80)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % (0 if case.is_control else 1))
    client.execute_sql("INSERT INTO feeder VALUES (0, 1, 0, true), (0, 2, 0, false)")
    log = OutcomeLog(case, client, 0)
    Feed(case, client, "flow", [(1, 1200.0)], 0.5)
    Feed(case, client, "voltage", [(2, 370.0)], 0.5)
    time.sleep(1.5)
    Feed(case, client, "flow", [(0, 1200.0)])
    time.sleep(1.5)
    client.execute_sql("UPDATE feeder SET is_ready = true WHERE site = 0 AND id = 2")
    time.sleep(4)
    rows = query_rows(case, client, "SELECT id, shed_count FROM feeder WHERE site = 0")
    if rows != [(1, 1), (2, 1)]:
        reports = [outcome.message for outcome in log.outcomes if outcome.reason == "retry_abandoned"]
        raise PromiseBroken(f"(feeder, shed count) is {rows}; reports: {reports}")


run_case(check_retry)
