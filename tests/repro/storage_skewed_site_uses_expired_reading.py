"""A site whose neighbors prove its clock wrong uses no expired sample.

Trigger:  the clock of site 1 is 1.5 s behind the other two sites', and it gets a sample that is 1.5 s old.
Expected: the sample is ignored or the read is refused, because valid_for is 1 s.
Got:      a skew below 2 s only causes a warning, and the read commits.
Control:  the clocks agree.
"""

import time
from datetime import UTC, datetime, timedelta

from checkers.clock_offset import SCHEMA, expect_stale_sample, set_clock_offset
from harness import Case, run_case

SKEW_SECONDS = 1.5


def check_sample(case: Case) -> str:
    cluster = case.create_cluster(replica_count=1)
    cluster.start_nodes((0, 0), (2, 0))
    cluster.start_nodes((1, 0), environment=set_clock_offset(cluster.root, 0 if case.is_control else -SKEW_SECONDS))
    assert cluster.wait_until_healthy()
    cluster.connect_client().apply_definitions(SCHEMA)
    time.sleep(2)
    client = cluster.connect_client(1)
    return expect_stale_sample(case, client, 1, datetime.now(UTC) - timedelta(seconds=SKEW_SECONDS))


run_case(check_sample)
