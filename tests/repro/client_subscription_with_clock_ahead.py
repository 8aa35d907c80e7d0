"""A query has the commits that precede the client's subscription, also while the followed site's clock is ahead.

Trigger:  the clock of site 1 stays 300 ms ahead, or by the argument in seconds. Each transaction writes at sites 1
          and 2. A client at site 0 then subscribes to site 1, and reads the row at site 2.
Expected: it reads the new value, or the query fails.
Got:      the previous value. Neither site 0 nor site 2 can confirm the client's timestamp.
Control:  the clock is correct.
"""

import contextlib
import time

from checkers.clock_offset import set_clock_offset
from harness import Case, expect_equal, run_case

DURATION_SECONDS = 20


def check_reads(case: Case) -> str:
    cluster = case.create_cluster(replica_count=1)
    cluster.start_nodes((0, 0), (2, 0))
    cluster.start_nodes((1, 0), environment=set_clock_offset(cluster.root, 0))
    assert cluster.wait_until_healthy()
    subscriber, writer = cluster.connect_client(0), cluster.connect_client(1)
    writer.apply_definitions("CREATE TABLE setpoint (site int PRIMARY KEY, value int) WITH (site_column = site)")
    writer.execute_sql("INSERT INTO setpoint VALUES (1, 0), (2, 0)")
    if not case.is_control:
        set_clock_offset(cluster.root, float(case.arguments[0]) if case.arguments else 0.3)
    value = read_count = 0
    end_time = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < end_time:
        value += 1
        with contextlib.suppress(case.firmdb.Error):
            writer.execute_sql("UPDATE setpoint SET value = $1 WHERE site IN (1, 2)", [value])
            with subscriber.follow_changes(site=1, raise_on_silence=False):
                rows = subscriber.execute_sql("SELECT value FROM setpoint WHERE site = 2").rows
                expect_equal("the row at site 2", rows, [(value,)])
                read_count += 1
    assert read_count > value / 2, f"only {read_count} of {value} queries succeeded"
    return f"each of {read_count} queries had the latest value"


run_case(check_reads)
