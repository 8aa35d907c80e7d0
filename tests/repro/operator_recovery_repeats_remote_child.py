"""docs/promises.md: an idempotency key writes at most once. docs/rules.md: an `unknown` key does not start again.

Trigger:  a rule at site 0 hands a child with a key to site 2. The child commits at sites 1 and 2, and site 2 is lost
          before the result reaches site 0. (A descendant that waits for a sample extends that interval to seconds.)
          Site 2 is recovered from its replica, which has the commit, and the overload lasts.
Expected: 50 MW are shed at each of the two sites.
Got:      100 MW. The new site 2 answers the repeated handoff with "failed", so the key changes from `unknown` to
          `failed` and is retried. The report lists nothing.
Control:  site 2 restarts from its own directory.
"""

import time
from datetime import UTC, datetime, timedelta

from checkers.operator_support import destroy_site, recover_sites
from harness import Case, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '20s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '4s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE check_breaker() LANGUAGE plpgsql AS $$ BEGIN
    IF NOT (SELECT is_open FROM breaker WHERE site = 2) THEN RAISE EXCEPTION 'the breaker is closed'; END IF;
END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE relief SET shed_mw = shed_mw + 50 WHERE site IN (1, 2);
    PERFORM trigger_transaction(check_breaker(), coupling => 'sequential');
END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$ BEGIN
    PERFORM trigger_transaction(shed_load(), site => 2, idempotency_key => 'corridor');
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_line(), deadline => '4s');
"""
LOST_NODE = (2, 0)


def check_relief(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")

    def publish_overload(sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
            time.sleep(0.2)

    def read_relief() -> list[tuple[int]]:
        return client.execute_sql("SELECT shed_mw FROM relief ORDER BY site").rows

    client.publish_readings("breaker", [(2, True, datetime.now(UTC) - timedelta(seconds=3.5))])
    time.sleep(0.6)
    publish_overload(1)
    assert wait_until(lambda: read_relief() == [(50,), (50,)], 2)
    time.sleep(0.3)

    if case.is_control:
        cluster.kill_nodes(LOST_NODE)
        publish_overload(25)
        cluster.start_nodes(LOST_NODE)
    else:
        directory = destroy_site(cluster, 2)
        publish_overload(25)
        print(recover_sites(cluster, [2], "replica", directory), end="")
    assert cluster.wait_until_healthy()
    publish_overload(25)
    expect_equal("shed_mw at sites 1 and 2", read_relief(), [(50,), (50,)])


run_case(check_relief)
