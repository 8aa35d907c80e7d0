"""In a read-only block, is_fresh skips a sensor that was fresh at every instant.

Trigger: a statement scans the readings of a site, but its key filter selects none. After 700 ms, a second statement
counts the fresh readings there. The sensor reports every 20 ms, and `valid_for` is 500 ms.
Expected: a count of 1, or `stale_reading`.
Got: the block commits with a count of 0.
Control: the first statement scans another site.
"""

import threading
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line text, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
"""
QUERY = "SELECT count(*) FROM flow WHERE site = $1 AND line LIKE $2 AND is_fresh(sampled_at)"


def check_block(case: Case) -> None:
    client = case.start_cluster(site_count=2, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)

    def publish_samples() -> None:
        while True:
            client.publish_readings("flow", [(0, "south 1", 950.0, datetime.now(UTC))])
            time.sleep(0.02)

    threading.Thread(target=publish_samples, daemon=True).start()
    time.sleep(0.3)
    try:
        with client.begin_transaction(read_only=True) as transaction:
            transaction.execute_sql(QUERY, [1 if case.is_control else 0, "north%"])
            time.sleep(0.7)
            rows = transaction.execute_sql(QUERY, [0, "south%"]).rows
    except case.firmdb.StaleReadingError:
        return
    expect_equal("committed count of fresh readings", rows, [(1,)])


run_case(check_block)
