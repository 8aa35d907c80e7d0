"""docs/operations.md, Upgrading: nodes of adjacent versions work together, and until `finalize` the old release
reverts. It needs $FIRMDB_RELEASE_BUILD, a build of 58365e87.

Trigger: no fault. Site 0 of a cluster of version 7 is upgraded. It accepts a procedure that joins two history
relations on their time, with `= ANY` of a converted array on a key column. The release chooses another join order,
and rejects that text.
Expected: the DDL is rejected until `finalize`, or site 1 keeps working and site 0 can be reverted.
Got: the nodes of the release cannot compile the catalog.
Control: the procedure has no join.
"""

import os
import signal
import time
from pathlib import Path

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE angle (site int, bus int, degrees float8, sampled_at timestamptz, PRIMARY KEY (site, bus))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s', history = '10s');
CREATE TABLE monitored (site int, bus int, PRIMARY KEY (site, bus)) WITH (site_column = site);
"""
PROCEDURE = "CREATE PROCEDURE compare_angles(buses float8[]) LANGUAGE plpgsql AS $$ BEGIN PERFORM ({}); END $$"
JOIN = """
SELECT max(a.degrees - reference.degrees) FROM angle_history reference, angle_history a
WHERE reference.bus = 0 AND reference.sampled_at >= now() - interval '200ms'
  AND a.site = reference.site AND a.sampled_at = reference.sampled_at AND a.bus = ANY (buses)
"""


def check_mixed_cluster(case: Case) -> str:
    release_build = Path(os.environ["FIRMDB_RELEASE_BUILD"])
    cluster = case.create_cluster(site_count=2, replica_count=1)
    cluster.build = release_build
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)

    def restart_first_site(build):
        cluster.kill_nodes((0, 0), signal_number=signal.SIGTERM)
        cluster.build = build
        cluster.start_nodes((0, 0))
        cluster.wait_until_healthy(5)

    def insert_row(site, bus):
        try:
            cluster.connect_client(site).execute_sql("INSERT INTO monitored VALUES ($1, $2)", [site, bus])
        except case.firmdb.Error as error:
            return str(error)
        return "committed"

    restart_first_site(case.build)
    try:
        client.apply_definitions(PROCEDURE.format("SELECT 0" if case.is_control else JOIN))
    except case.firmdb.InvalidRequestError as error:
        return f"the DDL is rejected: {error}"
    time.sleep(1)
    results = {"site 1 on the release": insert_row(1, 1)}
    restart_first_site(release_build)
    results["reverted site 0"] = insert_row(0, 1)
    if set(results.values()) != {"committed"}:
        logs = {node: cluster.read_log(node).splitlines()[-1] for node in cluster.nodes}
        raise PromiseBroken(f"{results}; exited nodes: {cluster.get_exited_nodes()}; last log lines: {logs}")
    return f"{results}"


run_case(check_mixed_cluster)
