"""One distant site makes the other sites refuse short transactions that do not use it.

Trigger: sites 0, 1 and 2 are 4 ms apart, and the last site is 150 ms from them. There is no fault.
Expected: a criticality-15 write at sites 0, 1 and 2 with a 100 ms timeout commits.
Got: every call is refused, because the control point reserves a round trip through the distant site.
Control: the last site is 4 ms away too.
Arguments: [SITE_COUNT [DISTANT_ROUND_TRIP_MS [TIMEOUT_MS]]]
"""

import collections
import time

from harness import PromiseBroken, run_case

CALL_COUNT = 40
SCHEMA = """
CREATE TABLE breaker (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET trip_count = trip_count + 1 WHERE site IN (0, 1, 2);
END $$"""


def check_trips(case):
    site_count, distant_ms, timeout_ms = [*map(int, case.arguments), *(4, 150, 100)[len(case.arguments) :]]
    distant_ms = 4 if case.is_control else distant_ms
    sites = range(site_count)
    matrix = [[0 if a == b else distant_ms if sites[-1] in (a, b) else 4 for a in sites] for b in sites]
    cluster = case.create_cluster(site_count=site_count, settings=f"[network]\nrtt_ms = {matrix}\n")
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    time.sleep(4)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0), (1, 0), (2, 0)", timeout=5)
    time.sleep(2)
    results, last_error = collections.Counter(), None
    for _ in range(CALL_COUNT):
        try:
            client.call_procedure("trip", [], timeout=timeout_ms / 1000, criticality=15)
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[type(error).__name__] += 1
            last_error = error
        time.sleep(0.05)
    summary = f"{dict(results)}; last error: {last_error}"
    if results["committed"] < CALL_COUNT / 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_trips)
