"""Two updates of criticality 0 get a rule's trip of criticality 15 refused, and the breaker stays closed.

Trigger: no fault. row_memory_limit_bytes is 64 MiB. Two calls of criticality 0 increment a column of 650 rows of 29 KB.
When they have committed, an overload fires a `once` rule that opens a breaker whose row has 300 bytes.
Expected: the breaker opens.
Got: a vote counts 29 KB for each row, but its applied version counts a block of 56 KiB. So criticality 0 takes the old
versions beyond the share of criticality 15. The trip is refused with `overload`, and the rule does not fire again.
Control: the rows have 27 KB, so two versions share a block.
"""

import datetime
import time
from concurrent.futures import ThreadPoolExecutor

from harness import PromiseBroken, run_case

ROW_COUNT = 650
SCHEMA = f"""
CREATE TABLE model (site integer, id integer, revision bigint, body text, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean, description text) WITH (site_column = site);
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE PROCEDURE raise_revisions() LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN 1..{ROW_COUNT} LOOP UPDATE model SET revision = revision + 1 WHERE site = 0 AND id = index; END LOOP;
END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_closed = false
    WHERE site = 0; END $$;
CREATE RULE trip AS ON UPDATE TO flow WHERE NEW.mw >= 1000
DO ALSO SELECT trigger_transaction(open_breaker(), criticality => 15, deadline => '1s', repeat => 'once');
"""


def check_trip(case):
    cluster = case.start_cluster(site_count=1, settings=f"[engine]\nrow_memory_limit_bytes = {64 << 20}\n")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, true, repeat('x', 300))")
    row_bytes = 27_000 if case.is_control else 29_000
    for index in range(1, ROW_COUNT + 1):
        client.execute_sql("INSERT INTO model VALUES (0, $1, 0, repeat('x', $2))", [index, row_bytes], timeout=10)
    time.sleep(2)
    outcomes = client.follow_outcomes(0)
    with ThreadPoolExecutor() as pool:
        calls = [pool.submit(client.call_procedure, "raise_revisions", timeout=10, criticality=0) for _ in range(2)]
    # The share of criticality 0 may hold only one of them.
    errors = [error for call in calls if (error := call.exception())]
    assert [error.reason for error in errors] in ([], ["overload"]), errors
    # A read waits until the updates are applied.
    client.execute_sql("SELECT revision FROM model WHERE site = 0 AND id = $1", [ROW_COUNT])
    for _ in range(20):
        client.publish_readings("flow", [(0, 2000.0, datetime.datetime.now(datetime.UTC))])
        time.sleep(0.1)
    firing = next(outcome for outcome in outcomes if outcome.criticality == 15)
    if client.execute_sql("SELECT is_closed FROM breaker WHERE site = 0").rows != [(False,)]:
        assert firing.reason == "overload", firing
        raise PromiseBroken(
            f"the breaker is closed after 2 s of overload; its trip was {firing.status}: {firing.reason}"
        )


run_case(check_trip)
