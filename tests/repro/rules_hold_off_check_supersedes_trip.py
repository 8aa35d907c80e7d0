"""A check that repeats on normal samples does not abort an equally critical trip of another rule.

Trigger: a sensor has an overcurrent rule, and a corridor rule without a condition whose check finds nothing to do. Both
have criticality 15, and the corridor rule has a hold-off. The trip has 2 s, and waits 0.4 s for a paused site.
Expected: the trip commits, and the repeated checks wait or are refused.
Got: each check counts as the first firing of a new episode, and aborts the trip with `superseded`. The trip's rule is
`once`, so the breaker never opens.
Control: the corridor rule has no hold-off.
"""

import signal
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE open_breaker(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_open = true WHERE site = p_site; END $$;
CREATE PROCEDURE check_corridor() LANGUAGE plpgsql AS $$
BEGIN IF (SELECT sum(mw) FROM flow WHERE site = 0) > 3000 THEN PERFORM trigger_transaction(open_breaker(1));
END IF; END $$;
CREATE RULE overcurrent AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(open_breaker(2), criticality => 15, repeat => 'once');
CREATE RULE corridor AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_corridor(), criticality => 15, deadline => '300ms'{hold_off});
"""


def check_trip(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(hold_off="" if case.is_control else ", hold_off => '500ms'"))
    client.execute_sql("INSERT INTO breaker VALUES (1, false), (2, false)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
            time.sleep(0.05)

    publish_samples(500.0, 10)
    cluster.signal_nodes(signal.SIGSTOP, (2, 0))
    publish_samples(1200.0, 8)
    cluster.signal_nodes(signal.SIGCONT, (2, 0))
    publish_samples(1200.0, 50)
    if client.execute_sql("SELECT is_open FROM breaker WHERE site = 2").rows != [(True,)]:
        query = "SELECT status, reason FROM firmdb_transactions WHERE site = 0 AND procedure_name = 'open_breaker'"
        outcomes = client.execute_sql(query).rows
        assert outcomes == [("aborted", "superseded")], outcomes
        raise PromiseBroken(f"the breaker is closed after 3 s of overcurrent; the trip's outcomes: {outcomes}")


run_case(check_trip)
