"""After a forward clock step and its correction, a sample stays stale although it is published again.

Trigger:  a sample has a valid_for of 1 minute. The site's clock steps 5 minutes ahead, and is corrected 3 s later. The
          sample is then published again.
Expected: a query uses it, because it is only seconds old.
Got:      the query fails with `stale_reading` until the sensor sends a newer sample.
Control:  the clock does not step.
"""

import time
from datetime import UTC, datetime

from checkers.clock_offset import SCHEMA, set_clock_offset
from harness import Case, PromiseBroken, run_case


def check_sample(case: Case) -> None:
    cluster = case.create_cluster(site_count=1, replica_count=1)
    cluster.start_nodes(*cluster.nodes, environment=set_clock_offset(cluster.root, 0))
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.replace("'1s'", "'1min'"))
    sample = (0, datetime.now(UTC))
    client.publish_readings("flow", [sample])
    for offset_seconds in (0 if case.is_control else 300, 0):
        set_clock_offset(cluster.root, offset_seconds)
        time.sleep(3)
    client.publish_readings("flow", [sample])
    try:
        client.execute_sql("SELECT site FROM flow WHERE site = 0")
    except case.firmdb.StaleReadingError as error:
        raise PromiseBroken(str(error)) from error


run_case(check_sample)
