"""The expiry event of a NaN sample recurs at the rule's `repeat` interval until the next sample.

Trigger: a sensor with `valid_for = '1min'` reports NaN once, and an ON DELETE rule repeats every 200 ms.
Then the site's leader is killed.
Expected: the rule keeps firing.
Got: the new leader raises no expiry event until a whole `valid_for` after the NaN.
With `restart` as an argument: there is no NaN, and all replicas restart, which expires the reading.
The rule does not fire for that expiry either.
Control: the site has one replica, which is not killed, so that even a busy machine causes no leader change.
"""

import math
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE oil (site integer PRIMARY KEY, celsius float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1min');
CREATE TABLE rating (site integer PRIMARY KEY, step_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE reduce_rating() LANGUAGE plpgsql AS $$
BEGIN UPDATE rating SET step_count = step_count + 1 WHERE site = 0; END $$;
CREATE RULE sensor_lost AS ON DELETE TO oil DO ALSO SELECT trigger_transaction(reduce_rating(), repeat => '200ms');
"""


def check_recurrence(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1 if case.is_control else 3)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO rating VALUES (0, 0)")
    is_restart = "restart" in case.arguments and not case.is_control
    for celsius in [60.0] if is_restart else [60.0, math.nan]:
        client.publish_readings("oil", [(0, celsius, datetime.now(UTC))])
    nodes = [] if case.is_control else cluster.nodes if is_restart else [cluster.find_leader(0)]
    cluster.kill_nodes(*nodes)
    cluster.start_nodes(*nodes)
    assert cluster.wait_until_healthy()
    before = client.execute_sql("SELECT step_count FROM rating").rows
    time.sleep(5)
    is_fresh = client.execute_sql("SELECT 1 FROM oil WHERE is_fresh(sampled_at)").rows
    if not is_fresh and client.execute_sql("SELECT step_count FROM rating").rows == before:
        raise PromiseBroken(
            f"the reading has expired, but the rule did not fire in 5 s; it fired {before[0][0]} times before"
        )


run_case(check_recurrence)
