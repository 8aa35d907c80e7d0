"""A recheck sees a row that its action assigned as it was before, also in a guard over several rows.

Trigger: an interlock allows at most one of two parallel feeders to be switched: `IF mine + other > 0 THEN RAISE`. The
action then sets its feeder's state to 1 and triggers a child, whose site is cut off for one sample.
Expected: the next sample retries the child.
Got: every recheck reads the action's own 1, and raises. The feeder is marked, but its breaker never opens.
Control: the action adds 1 instead of assigning it.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE feeder (site integer PRIMARY KEY, state integer NOT NULL) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_open = true WHERE site = 2; END $$;
CREATE PROCEDURE switch_feeder() LANGUAGE plpgsql AS $$
DECLARE mine integer; other integer;
BEGIN
    SELECT state INTO mine FROM feeder WHERE site = 0;
    SELECT state INTO other FROM feeder WHERE site = 1;
    IF mine + other > 0 THEN RAISE EXCEPTION 'a feeder is switched already'; END IF;
    UPDATE feeder SET state = {state} WHERE site = 0;
    PERFORM trigger_transaction(open_breaker());
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(switch_feeder(), deadline => '300ms');
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(state="state + 1" if case.is_control else "1"))
    client.execute_sql("INSERT INTO feeder VALUES (0, 0), (1, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (2, false)")

    def publish_samples(sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql("SELECT state FROM feeder WHERE site = 0").rows == [(1,)], (
        "the action should have committed"
    )
    publish_samples(10)
    expect_equal(
        "is_open after 10 overloaded samples", client.execute_sql("SELECT is_open FROM breaker").rows, [(True,)]
    )


run_case(check_retry)
