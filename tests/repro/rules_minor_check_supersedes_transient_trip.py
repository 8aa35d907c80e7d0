"""A minor check that writes nothing does not abort a critical trip whose condition held for one sample.

Trigger: a rate-of-change rule, as in examples/schemes/rate_of_change.sql, trips at criticality 15 with 2 s.
The trip waits 0.4 s for a paused site. The sensor also has a criticality-0 check without a condition, which
finds nothing to do.
Expected: the trip commits.
Got: the next sample ends the trip's episode, so the repeated minor check aborts it with `superseded`. Nothing
retries it.
Control: there is no minor check.
"""

import signal
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE bus (site integer PRIMARY KEY, hz float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_open = true WHERE site = 2; END $$;
CREATE PROCEDURE check_sensor(p_hz float8) LANGUAGE plpgsql AS $$
BEGIN IF p_hz < 0 THEN RAISE EXCEPTION 'defect'; END IF; END $$;
CREATE RULE rate_of_change AS ON UPDATE TO bus WHERE OLD.hz - NEW.hz > 0.5
DO ALSO SELECT trigger_transaction(open_breaker(), criticality => 15);
"""
MINOR_RULE = """
CREATE RULE plausibility AS ON UPDATE TO bus
DO ALSO SELECT trigger_transaction(check_sensor(NEW.hz), criticality => 0, deadline => '300ms');
"""


def check_trip(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA + ("" if case.is_control else MINOR_RULE))
    client.execute_sql("INSERT INTO breaker VALUES (2, false)")

    def publish_samples(hz: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("bus", [(0, hz, datetime.now(UTC))])
            time.sleep(0.05)

    publish_samples(60.0, 10)
    cluster.signal_nodes(signal.SIGSTOP, (2, 0))
    publish_samples(59.0, 8)
    cluster.signal_nodes(signal.SIGCONT, (2, 0))
    publish_samples(59.0, 50)
    if client.execute_sql("SELECT is_open FROM breaker").rows != [(True,)]:
        query = "SELECT status, reason FROM firmdb_transactions WHERE site = 0 AND procedure_name = 'open_breaker'"
        outcomes = client.execute_sql(query).rows
        assert outcomes == [("aborted", "superseded")], outcomes
        raise PromiseBroken(f"the breaker is closed; the trip's outcomes: {outcomes}")


run_case(check_trip)
