"""A check with a hold-off sheds once in each hold-off after a fault, although its child carries a command id.

Trigger:  a check with a hold-off of 1 s logs its run, and triggers a child that sheds 50 MW under the command id
          transaction_id(). The child's site is cut off for 6 s. The overload lasts for 3 s after the repair.
Expected: at most one shedding in each hold-off, so at most 4.
Got:      the failed child of every renewal is retried too, at consecutive samples.
Control:  the command id is event_time().
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw bigint, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE run_log (site integer, id text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE command (site integer, id text, mw bigint, at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE shed(p_mw bigint, p_id text) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (2, p_id, p_mw, event_time()); END $$;
CREATE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT mw FROM flow WHERE site = 0) <= 1000 THEN RETURN; END IF;
    INSERT INTO run_log VALUES (0, transaction_id()::text);
    PERFORM trigger_transaction(shed(50, %s::text));
END $$;
CREATE RULE overload AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(run_scheme(), deadline => '150ms', hold_off => '1s');
"""


def check_hold_off(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()

    def publish_samples(duration_seconds: float) -> None:
        end_time = time.monotonic() + duration_seconds
        while time.monotonic() < end_time:
            client.publish_readings("flow", [(0, 1200, datetime.now(UTC))])
            time.sleep(0.1)

    client.apply_definitions(SCHEMA % ("event_time()" if case.is_control else "transaction_id()"))
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(6)
    cluster.repair_links()
    publish_samples(3)
    time.sleep(1)
    times = [row[0] for row in client.execute_sql("SELECT at FROM command ORDER BY at", timeout=10).rows]
    assert times, "a child should have committed"
    summary = f"50 MW were shed at {[round((at - times[0]).total_seconds(), 1) for at in times]} s"
    if len(times) > 4:
        raise PromiseBroken(summary)
    return summary


run_case(check_hold_off)
