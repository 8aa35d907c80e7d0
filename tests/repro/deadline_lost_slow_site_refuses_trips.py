"""A site whose link slows down and then fails makes the other sites refuse short transactions until it returns.

Trigger: the links of site 3 get a 160 ms round trip for 3 s, and then its nodes are killed.
Expected: 10 s later, a criticality-15 write at sites 0, 1 and 2 with a 100 ms timeout commits.
Got: every call is refused, because the control point still reserves a round trip through site 3.
Control: site 3 is killed without the delay.
"""

import collections
import sys
import time
import types
from pathlib import Path

from harness import PromiseBroken, run_case

CHECKERS = Path(__file__).with_name("checkers")
sys.path.insert(0, str(CHECKERS))
from history_load import FaultInjector

CALL_COUNT = 40
SCHEMA = """
CREATE TABLE breaker (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET trip_count = trip_count + 1 WHERE site IN (0, 1, 2);
END $$"""


def check_trips(case):
    cluster = case.start_cluster(site_count=4)
    options = types.SimpleNamespace(seed=1, faketime=None, wan_ms=0, nearest_sites=False)
    injector = FaultInjector(cluster, CHECKERS / "delay", options)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0), (1, 0), (2, 0)", timeout=5)
    lost_nodes = cluster.get_site_nodes(3)
    if not case.is_control:
        injector.delay_datagrams(lost_nodes, injector.list_others(lost_nodes), 80)
        injector.delay_datagrams(injector.list_others(lost_nodes), lost_nodes, 80)
    time.sleep(3)
    cluster.kill_nodes(*lost_nodes)
    time.sleep(10)
    results, last_error = collections.Counter(), None
    for _ in range(CALL_COUNT):
        try:
            client.call_procedure("trip", [], timeout=0.1, criticality=15)
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[type(error).__name__] += 1
            last_error = error
        time.sleep(0.02)
    summary = f"{dict(results)}; last error: {last_error}"
    if results["committed"] < CALL_COUNT / 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_trips)
