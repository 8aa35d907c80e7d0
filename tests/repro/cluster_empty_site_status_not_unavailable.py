"""docs/operations.md: a `leader` "serves its site", and exit code 3 is a degraded cluster, 4 an unavailable site.

Trigger:  a site is down, and `firmdb status` exits with 4. Its nodes then start on empty disks, as a supervisor does by
          itself, and refuse every transaction until somebody recovers the site.
Expected: exit code 4 and the dashboard's `unavailable` remain, and so does the alert "A site has no leader".
Got:      exit code 3, as for one slow follower; `degraded`; `firmdb_node_up` and `firmdb_node_is_leader` are 1. So
          the alarms clear while the outage lasts. The text of the problems does name it.
Control:  the site stays down.
"""

import json
import time

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = "CREATE TABLE breaker (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"


def check_status(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    cluster.start_all()
    cluster.start_dashboard()
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    time.sleep(2)
    cluster.destroy_nodes("2.0")
    if not case.is_control:
        cluster.start_nodes("2.0")
        assert wait_until(lambda: "empty disks" in str(cluster.get_status()["nodes"]["2.0"].get("warnings")), 20)
    time.sleep(3)
    try:
        client.execute_sql("INSERT INTO breaker VALUES (2, 1)", timeout=2)
    except case.firmdb.Error as error:
        print(f"site 2 does not serve: {error}")
    else:
        raise AssertionError("site 2 serves")
    exit_code, health = cluster.get_status()["exit_code"], json.loads(cluster.read_dashboard("/api/state"))["health"]
    has_leader = 'firmdb_node_is_leader{site="2",replica="0"} 1' in cluster.read_dashboard("/metrics")
    if (exit_code, health, has_leader) != (4, "unavailable", False):
        raise PromiseBroken(f"exit code {exit_code}, dashboard {health}, firmdb_node_is_leader {int(has_leader)}")
    return "the site is reported as unavailable"


run_case(check_status)
