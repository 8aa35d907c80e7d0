"""docs/promises.md, P4: every firing gets a recorded outcome.

Trigger:  site 3 has been recovered once. Site 4 is added later, and is not its neighbor, as in any cluster of over 16
          sites. With every site healthy, a transaction at site 4 triggers a child at site 3.
Expected: the child commits.
Got:      it never runs, and has no outcome at any site. Site 4 numbers its first handoff before it knows the generation
          of site 3, which takes it for one to its predecessor. Later children commit.
Control:  site 3 has restarted instead of being recovered.
"""

import signal
import time

from checkers.operator_support import destroy_site, recover_sites
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE feeder (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE PROCEDURE trip_feeder() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET trip_count = trip_count + 1 WHERE site = 3;
END $$;
CREATE PROCEDURE order_trip() LANGUAGE plpgsql AS $$ BEGIN
    PERFORM trigger_transaction(trip_feeder(), site => 3, deadline => '3s', criticality => 15);
END $$;
"""
NEIGHBORS = [[1, 2], [0, 2], [0, 1], [0, 1], [0, 1]]
LOST_NODE, ADDED_NODE = (3, 0), (4, 0)


def check_child(case: Case) -> None:
    cluster = case.create_cluster(site_count=len(NEIGHBORS), replica_count=1)

    def write_cluster_file(site_count: int) -> None:
        sites = "".join(
            f'[[sites]]\nreplicas = ["127.0.0.1:{cluster.get_port((site, 0))}"]\nneighbors = {NEIGHBORS[site]}\n'
            for site in range(site_count)
        )
        cluster.file.write_text(f'name = "repro"\n{sites}[process]\npin_leaders = false\n')
        cluster.site_count, cluster.nodes = site_count, [(site, 0) for site in range(site_count)]

    write_cluster_file(4)
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO feeder VALUES (3, 0)")
    if case.is_control:
        cluster.kill_nodes(LOST_NODE)
        cluster.start_nodes(LOST_NODE)
    else:
        recover_sites(cluster, [3], "replica", destroy_site(cluster, 3))

    write_cluster_file(5)
    cluster.start_nodes(ADDED_NODE)
    assert cluster.wait_until_healthy()
    time.sleep(4)
    assert cluster.run_command("status").returncode == 0
    client = cluster.connect_client(4)
    # As across a wide-area link, the first handshake takes longer than the parent's commit.
    cluster.signal_nodes(signal.SIGSTOP, LOST_NODE)
    client.call_procedure("order_trip", [])
    cluster.signal_nodes(signal.SIGCONT, LOST_NODE)
    time.sleep(5)
    outcomes = client.execute_sql("SELECT status FROM firmdb_transactions WHERE procedure_name = 'trip_feeder'").rows
    trip_counts = client.execute_sql("SELECT trip_count FROM feeder WHERE site = 3").rows
    expect_equal("the child's outcomes, and trip_count", (outcomes, trip_counts), ([("committed",)], [(1,)]))


run_case(check_child)
