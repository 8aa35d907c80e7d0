"""In a block that has read any reading, is_fresh fails on a dead sensor instead of skipping it.

Trigger: a block reads table `temperature`, and 2 s later reads `flow` for the first time, with is_fresh. One
sensor of `flow` stopped when the block began, so it expired 1.5 s before it was requested.
Expected: the live sensor's row.
Got: `stale_reading` for the dead sensor.
Control: the first statement reads no reading.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, expect_equal, run_case

TABLE = """CREATE TABLE {} (site int, id int, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '{}');"""


def check_block(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(TABLE.format("flow", "500 ms") + TABLE.format("temperature", "1 minute"))
    for table in ("temperature", "flow"):
        client.publish_readings(table, [(0, 1, datetime.now(UTC))])
    try:
        with client.begin_transaction(timeout=10) as block:
            block.execute_sql("SELECT 1" if case.is_control else "SELECT id FROM temperature")
            time.sleep(2)
            client.publish_readings("flow", [(0, 2, datetime.now(UTC))])
            rows = block.execute_sql("SELECT id FROM flow WHERE is_fresh(sampled_at)").rows
    except case.firmdb.StaleReadingError as error:
        raise PromiseBroken(f"is_fresh did not skip the dead sensor: {error}") from error
    expect_equal("fresh sensors", rows, [(2,)])


run_case(check_block)
