"""docs/signals.md: a step runs at the event time plus `delay`. docs/clocks.md documents that steps "run early" after a
forward step, although a hold-off keeps the time that it had left.

Trigger: a trip at site 0 schedules a reclosure after a dead time of 20 s. The site's clock then steps forward by 19 s.
Expected: the breaker stays open for the dead time.
Got: it closes up to 19 s early.
Control: no step.
"""

import time

from checkers.clock_offset import set_clock_offset
from checkers.leads_support import query_rows
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = true WHERE site = 0; END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE breaker SET is_closed = false WHERE site = 0;
    PERFORM trigger_transaction(close_breaker(), delay => '20s', deadline => '5s');
END $$;
"""
DEAD_TIME_SECONDS = 20


def check_dead_time(case: Case) -> str:
    cluster = case.create_cluster(site_count=1, replica_count=1)
    cluster.start_nodes(*cluster.nodes, environment=set_clock_offset(cluster.root, 0))
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, true)")
    start_time = time.monotonic()
    client.call_procedure("open_breaker")
    set_clock_offset(cluster.root, 0 if case.is_control else 19)
    if not wait_until(lambda: query_rows(case, client, "SELECT is_closed FROM breaker") == [(True,)], 30):
        raise PromiseBroken("the breaker did not close")
    elapsed_seconds = time.monotonic() - start_time
    summary = f"the breaker closed after {elapsed_seconds:.1f} s of a dead time of {DEAD_TIME_SECONDS} s"
    if elapsed_seconds < DEAD_TIME_SECONDS - 0.5:
        raise PromiseBroken(summary)
    return summary


run_case(check_dead_time)
