"""No transaction uses a sample that is older than valid_for, also after a clock step.

Trigger:  the site's clock steps back by 4 s. A sample from before the step is published 4 s later.
Expected: it is ignored, because valid_for is 1 s.
Got:      its timestamp looks current, and a read of it commits.
Control:  the clock does not step.
"""

import time
from datetime import UTC, datetime

from checkers.clock_offset import SCHEMA, expect_stale_sample, set_clock_offset
from harness import Case, run_case

STEP_SECONDS = 4


def check_sample(case: Case) -> str:
    cluster = case.create_cluster(site_count=1, replica_count=1)
    cluster.start_nodes(*cluster.nodes, environment=set_clock_offset(cluster.root, 0))
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    sampled_at = datetime.now(UTC)
    set_clock_offset(cluster.root, 0 if case.is_control else -STEP_SECONDS)
    time.sleep(STEP_SECONDS)
    return expect_stale_sample(case, client, 0, sampled_at)


run_case(check_sample)
