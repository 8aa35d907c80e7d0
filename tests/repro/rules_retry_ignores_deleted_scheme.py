"""A retry trips a line after an operator has deleted the scheme's row, without which the action does nothing.

Trigger:  the action counts its runs in the scheme's row and triggers the trip, whose site is cut off. An operator
          takes the scheme out of service with DELETE, and the link returns during the same overload.
Expected: the line stays closed.
Got:      the recheck sees the deleted row, and the line opens after the DELETE has committed.
Control:  the operator sets the row's is_active to false instead.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw bigint, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE TABLE scheme (site integer PRIMARY KEY, is_active boolean, run_count integer) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_open = true WHERE site = 2; END $$;
CREATE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE scheme SET run_count = run_count + 1 WHERE site = 0 AND is_active;
    IF FOUND THEN PERFORM trigger_transaction(trip_line()); END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(run_scheme(), deadline => '300ms');
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()

    def publish_samples(sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1, 1200, datetime.now(UTC))])
            time.sleep(0.2)

    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (2, false)")
    client.execute_sql("INSERT INTO scheme VALUES (0, true, 0)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(5)
    assert client.execute_sql("SELECT run_count FROM scheme WHERE site = 0").rows == [(1,)]
    statement = "UPDATE scheme SET is_active = false" if case.is_control else "DELETE FROM scheme"
    client.execute_sql(f"{statement} WHERE site = 0")
    publish_samples(5)
    cluster.repair_links()
    publish_samples(15)
    expect_equal("is_open", client.execute_sql("SELECT is_open FROM breaker WHERE site = 2").rows, [(False,)])


run_case(check_retry)
