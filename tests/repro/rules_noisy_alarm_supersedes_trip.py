"""docs/rules.md: an until_committed rule fires until its episode is satisfied, so a lasting overload trips. The order
of firings exists so that an old action cannot undo a newer one.

Trigger: no fault, and default criticalities. A trip writes at site 1, 60 ms away. A second rule of its sensor raises a
local alarm within 50 ms whenever the flow has risen since the last sample. The overload lasts for 5 s, and its noise
makes every other sample a rise.
Expected: the breaker trips.
Got: it never does. Each alarm starts an episode, and so aborts the trip, whose condition still holds, as `superseded`.
Control: the overload has no noise.
"""

import time
from collections import Counter
from datetime import UTC, datetime

from checkers.rules_support import OutcomeLog
from harness import Case, PromiseBroken, run_case

NETWORK = "[network]\nrtt_ms = [[0, 60, 60], [60, 0, 60], [60, 60, 0]]\n"
SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE alarm (site integer PRIMARY KEY, mw float8) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE raise_alarm(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN UPDATE alarm SET mw = p_mw WHERE site = 0; END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 1; END $$;
CREATE RULE rising AS ON UPDATE TO flow WHERE NEW.mw > OLD.mw
DO ALSO SELECT trigger_transaction(raise_alarm(NEW.mw), deadline => '50ms');
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(open_breaker(), deadline => '300ms');
"""


def check_trip(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1, settings=NETWORK)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO alarm VALUES (0, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (1, true)")
    log = OutcomeLog(case, client, 0)
    for index in range(250):
        mw = 1200.0 if case.is_control else 1200.0 + index % 2
        client.queue_readings("flow", [(0, mw, datetime.now(UTC))])
        time.sleep(0.02)
    trips = Counter((entry.status, entry.reason) for entry in log.outcomes if entry.procedure == "open_breaker")
    if trips["committed", "none"] != 1:
        raise PromiseBroken(f"outcomes of the trip in 5 s of overload: {dict(trips)}")


run_case(check_trip)
