"""A trip commits on time although a minor, earlier firing of its sensor is undecided at a paused site.

Trigger: two sites. A reset of criticality 3 at site 1 has site 0's vote, and waits for a locked row at site 1.
Site 1 pauses for 2 s, and the sensor's next sample fires a trip of criticality 15 that writes only at site 0.
Expected: the trip commits within its 300 ms, and the breaker ends open.
Got: its vote waits for the reset's intent, for 200 ms doubled by each attempt of the reset, and misses its deadline.
Control: site 1 does not pause. With --first-attempt, the reset does not wait for a voltage, and the trip has 150 ms.
"""

import math
import signal
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE sensor (site integer PRIMARY KEY, value float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE close_breakers() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT value FROM sensor WHERE site = 1) > 0 THEN
        UPDATE breaker SET is_closed = true WHERE site = 0;
        UPDATE breaker SET is_closed = true WHERE site = 1;
    END IF;
END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 0; END $$;
CREATE RULE reset AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value < 900
DO ALSO SELECT trigger_transaction(close_breakers(), site => 1, criticality => 3);
CREATE RULE trip AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value > 1000
DO ALSO SELECT trigger_transaction(open_breaker(), site => 0, criticality => 15, deadline => '300ms');
"""


def check_trip(case: Case) -> str:
    is_first_attempt = "--first-attempt" in case.arguments
    cluster = case.start_cluster(site_count=2)
    client = cluster.connect_client(site=0)
    client.apply_definitions(SCHEMA.replace("300ms", "150ms") if is_first_attempt else SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, true), (1, true)")

    def publish_sample(site: int, value: float) -> None:
        client.publish_readings("sensor", [(site, value, datetime.now(UTC))])
        time.sleep(0.02)

    publish_sample(0, 950.0)
    publish_sample(1, 11000.0 if is_first_attempt else math.nan)
    time.sleep(0.5)
    block = cluster.connect_client(site=1).begin_transaction(criticality=15, timeout=2)
    block.execute_sql("SELECT is_closed FROM breaker WHERE site = 1 FOR UPDATE")
    publish_sample(0, 500.0)
    if not is_first_attempt:
        publish_sample(1, 11000.0)
    if not case.is_control:
        cluster.signal_nodes(signal.SIGSTOP, *cluster.get_site_nodes(1))
    publish_sample(0, 1200.0)
    time.sleep(2)
    cluster.signal_nodes(signal.SIGCONT, *cluster.get_site_nodes(1))
    time.sleep(1.5)
    query = "SELECT rule_name, status, reason, attempt_count FROM firmdb_transactions WHERE rule_name <> ''"
    outcomes = [tuple(row) for row in client.execute_sql(query).rows]
    is_closed = client.execute_sql("SELECT is_closed FROM breaker WHERE site = 0").rows[0][0]
    if is_closed or ("trip", "committed") not in [outcome[:2] for outcome in outcomes]:
        raise PromiseBroken(f"is_closed is {is_closed} after {outcomes}")
    return str(outcomes)


run_case(check_trip)
