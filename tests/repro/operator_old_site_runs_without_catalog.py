"""docs/operations.md: adjacent versions work together, and after a finalization the old release "refuses to run".

It needs $FIRMDB_RELEASE_BUILD, a build of 58365e87.

Trigger:  a site whose machine has the previous release is added to a cluster of version 8. With the argument `new`, it
          is a site of a new cluster that starts after the first definitions.
Expected: the site runs the cluster's rules, or its node exits, or `firmdb status` names the problem.
Got:      the node is a leader and commits other sites' writes, but never gets the catalog. It rejects every reading,
          runs no rule, and the status is healthy without a warning.
Control:  the site has this release.
"""

import os
import time
import warnings
from datetime import UTC, datetime
from pathlib import Path

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE trip(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_open = true WHERE site = p_site;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(trip(NEW.site));
"""


def check_site(case: Case) -> str:
    warnings.simplefilter("ignore")
    build = case.build if case.is_control else Path(os.environ["FIRMDB_RELEASE_BUILD"])
    site_count = 4 if "new" in case.arguments else 3
    cluster = ShardedCluster(case, [1] * site_count, [1] * site_count)
    cluster.start_nodes("0.0", "1.0", "2.0")
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
    cluster.nodes = ["0.0", "1.0", "2.0", "3.0"]
    new_file = cluster.write_file(cluster.root / "new.toml")
    cluster.start_nodes("3.0", file=new_file, program=build / "bin/firmdb")
    wait_until(lambda: cluster.get_roles(new_file)["3.0"] == "leader", 10)
    cluster.write_file()
    time.sleep(3)
    if cluster.processes["3.0"].poll() is not None:
        return "the node has exited"

    last_error = None
    with cluster.connect_client() as client:
        for _ in range(8):
            try:
                client.execute_sql("INSERT INTO breaker VALUES (3, false) ON CONFLICT DO NOTHING", timeout=1)
                client.publish_readings("flow", [(3, 1, 1200.0, datetime.now(UTC))])
                time.sleep(0.3)
                if client.execute_sql("SELECT is_open FROM breaker WHERE site = 3", timeout=1).rows == [(True,)]:
                    return "the rule has tripped"
            except case.firmdb.Error as error:
                last_error = error
            time.sleep(0.2)
    problems = [problem for problem in cluster.get_status()["problems"] if "descheduled" not in problem]
    if any("version" in problem or "catalog" in problem for problem in problems):
        return f"the status reports it: {problems}"
    raise PromiseBroken(f"site 3 does not trip ({last_error}), and the status has the problems {problems}")


run_case(check_site)
