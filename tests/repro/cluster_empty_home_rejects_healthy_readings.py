"""docs/site-recovery.md: the other sites keep running during a recovery. A feed loses only an unreachable site's rows.

Trigger:  a running feed has the default home, site 0, and publishes the sensors of site 1. Site 0 is lost, and its new
          nodes start on empty directories, which is step 2 of a recovery.
Expected: site 1 keeps receiving its readings, as it did while site 0 was down.
Got:      the client rejects every row, because the table "does not exist", until the recovery has ended. The readings
          of the healthy site expire.
Control:  the new nodes are not started.
"""

import time
from datetime import UTC, datetime

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """CREATE TABLE flow (site int, line int, mw float8, at timestamptz, PRIMARY KEY (site, line))
WITH (site_column = site, time_column = at, valid_for = '2 s')"""
SAMPLE_COUNT = 8


def check_feed(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    cluster.start_all()
    feed = cluster.connect_client()
    feed.apply_definitions(SCHEMA)

    def list_publish_errors() -> list[str]:
        errors = []
        for _ in range(SAMPLE_COUNT):
            try:
                feed.publish_readings("flow", [(1, 7, 500.0, datetime.now(UTC))])
            except case.firmdb.Error as error:
                errors.append(str(error).partition(":")[0])
            time.sleep(0.4)
        return errors

    assert not list_publish_errors()
    cluster.destroy_nodes("0.0")
    assert not list_publish_errors()
    if not case.is_control:
        cluster.start_nodes("0.0")
        assert wait_until(lambda: "empty disks" in str(cluster.get_status()["nodes"]["0.0"].get("warnings")), 20)
    time.sleep(2)
    if len(errors := list_publish_errors()) > 1:
        raise PromiseBroken(f"{len(errors)} of {SAMPLE_COUNT} samples for the healthy site failed: {errors[-1]}")
    return "site 1 receives its readings"


run_case(check_feed)
