"""docs/promises.md: "an idempotency key writes at most once". docs/rules.md, Retries: a key is `written` once its child
or a descendant has written, and does not start again.

Trigger: no fault. A rule's check reads a flow at site 1, 20 ms away, and triggers shed_load() with an idempotency_key.
That child reads a voltage at site 2, 80 ms away, and triggers the write. The check's other child fails for 1.5 s, and
is retried. With the argument `branch`, the predicted branch has another key than the one that is taken.
Expected: one shedding.
Got: two. Home predicts the child without its key, and adopts it as the real one. The grandchild then writes under the
default key, so the real key counts as `no_write`, and the retry starts it again.
Control: the call has no idempotency_key.
"""

import time

from checkers.leads_support import Feed, query_rows, start_emulated_cluster
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '3s');
CREATE TABLE voltage (site integer PRIMARY KEY, kv float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '3s');
CREATE TABLE feeder (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, open_count integer, is_ready boolean) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN
    IF NOT (SELECT is_ready FROM breaker WHERE site = 0) THEN RAISE EXCEPTION 'the breaker is not ready'; END IF;
    UPDATE breaker SET open_count = open_count + 1 WHERE site = 0;
END $$;
CREATE PROCEDURE shed_feeder() LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET shed_count = shed_count + 1 WHERE site = 0; END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN IF (SELECT kv FROM voltage WHERE site = 2) < 380 THEN PERFORM trigger_transaction(shed_feeder()); END IF; END $$;
CREATE PROCEDURE check_flow() LANGUAGE plpgsql AS $$ DECLARE remote_mw float8; BEGIN
    SELECT mw INTO remote_mw FROM flow WHERE site = 1;
    IF remote_mw > {first_threshold} THEN
        PERFORM trigger_transaction(shed_load(){first_key});
    ELSIF remote_mw > 1000 THEN
        PERFORM trigger_transaction(shed_load(){second_key});
    END IF;
    PERFORM trigger_transaction(open_breaker());
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.site = 0 AND NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_flow(), deadline => '1s');
"""


def check_single_action(case: Case) -> None:
    cluster = start_emulated_cluster(case, 20, 80)
    client = cluster.connect_client()
    first_key, second_key = ("" if case.is_control else f", idempotency_key => 'stage {stage}'" for stage in (2, 1))
    first_threshold = 1500 if "branch" in case.arguments else 1100
    client.apply_definitions(SCHEMA.format(first_threshold=first_threshold, first_key=first_key, second_key=second_key))
    client.execute_sql("INSERT INTO feeder VALUES (0, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (0, 0, false)")
    Feed(case, client, "flow", [(1, 1200.0)], 0.5)
    Feed(case, client, "voltage", [(2, 370.0)], 0.5)
    time.sleep(1.5)
    Feed(case, client, "flow", [(0, 1200.0)])
    time.sleep(1.5)
    client.execute_sql("UPDATE breaker SET is_ready = true WHERE site = 0")
    time.sleep(2)
    statement = "SELECT shed_count, open_count FROM feeder JOIN breaker USING (site) WHERE site = 0"
    expect_equal("(shed count, open count)", query_rows(case, client, statement)[0], (1, 1))


run_case(check_single_action)
