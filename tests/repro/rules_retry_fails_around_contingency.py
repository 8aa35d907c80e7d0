"""Two cases in which a contingency keeps a failed action from taking effect. Site 2 is cut off for one sample.

key (default)  The action inserts an order under event_time(), and passes that key only to its child's contingency.
               Got: the retry's contingency has the key of the dropped INSERT, finds no order, and commits.
               Control: the child is passed the key too.
error          The rule's argument divides by zero, so its contingency runs, writes, and triggers a child.
               Got: each recheck of the contingency aborts with the primary's error, and the child is never retried.
               Control: the primary divides by zero in its body.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, rating float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE trip_order (site integer, issued_at timestamptz, PRIMARY KEY (site, issued_at)) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE execute_order(p_issued_at timestamptz) LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT 1 FROM trip_order WHERE site = 0 AND issued_at = p_issued_at) THEN
        UPDATE breaker SET is_open = true WHERE site = 2;
    END IF;
END $$;
CREATE PROCEDURE reroute(p_issued_at timestamptz) LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'no route'; END $$;
CREATE PROCEDURE shed_share(p_mw float8, p_rating float8) LANGUAGE plpgsql AS $$
BEGIN IF p_mw / p_rating > 1 THEN RETURN; END IF; END $$;
CREATE PROCEDURE issue_order() LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO trip_order VALUES (0, event_time());
    PERFORM trigger_transaction({child});
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction({action}, deadline => '400ms');
"""


def check_retry(case: Case) -> None:
    child, action = "execute_order(event_time())", "issue_order()"
    if "error" in case.arguments:
        arguments = "NEW.mw, NEW.rating" if case.is_control else "NEW.mw / NEW.rating, 1"
        action = f"shed_share({arguments}), contingency => {action}"
    else:
        child = f"reroute({'event_time()' if case.is_control else 'NULL'}), contingency => {child}"
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(child=child, action=action))
    client.execute_sql("INSERT INTO breaker VALUES (2, false)")

    def publish_samples(sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1200.0, 0.0, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1)
    time.sleep(0.4)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql("SELECT count(*) FROM trip_order").rows == [(1,)], "the order should have committed"
    publish_samples(10)
    expect_equal(
        "is_open after 10 overloaded samples", client.execute_sql("SELECT is_open FROM breaker").rows, [(True,)]
    )


run_case(check_retry)
