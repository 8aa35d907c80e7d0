"""Earlier stalls of the followers make a failover take at most 40 ms.

Promise:  docs/promises.md, Timing assumptions: "Followers with recurring stalls take up to 40 ms", and P2.
Trigger:  both followers are stopped together for 60 ms in every 150 ms, for 7 s. The leader never stalls. The stalls
          end, and after a second without any fault the leader is killed.
          `independent`: the followers stall independently, with different periods, and continue to do so.
Expected: the site commits again within 150 ms, so a call with a 250 ms timeout commits.
Got:      the site commits nothing for 400 to 800 ms, and the call ends as `outcome_unknown`. The leader has stepped
down
          and been reelected at each stall. Each follower has counted that as a needless election, and has raised its
          own election timeout towards 500 ms.
Control:  the followers do not stall.
"""

import contextlib
import time

import support
from checkers.stress_support import stall_processes
from harness import Case, PromiseBroken, run_case

MAX_OUTAGE_SECONDS = 0.25
SCHEMA = """
CREATE TABLE breaker (site integer, id integer, trip_count bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0 AND id = 0;
END $$;
"""


def check_failover(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=3)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0, 0)")
    leader = cluster.find_leader(0)
    follower_ids = [cluster.processes[node].pid for node in cluster.nodes if node != leader]
    first_term = support.get_term(cluster)
    with contextlib.ExitStack() as stalls:
        if case.is_control:
            time.sleep(8)
        elif "independent" in case.arguments:
            stalls.enter_context(stall_processes(follower_ids[:1], 0.06, 0.05))
            stalls.enter_context(stall_processes(follower_ids[1:], 0.07, 0.06))
            time.sleep(15)
        else:
            with stall_processes(follower_ids, 0.06, 0.09):
                time.sleep(7)
            time.sleep(1)
        leader = cluster.find_leader(0)
        nodes = support.get_status(cluster)["nodes"]
        timeouts = [round(node["metrics"]["firmdb_replication_election_timeout_seconds"] * 1000) for node in nodes]
        election_count = max(node["term"] for node in nodes) - first_term
        client.call_procedure("trip", criticality=15)

        killed_at = time.monotonic()
        cluster.kill_nodes(leader)
        try:
            client.call_procedure("trip", timeout=MAX_OUTAGE_SECONDS, criticality=15)
            result = "committed"
        except case.firmdb.Error as error:
            result = type(error).__name__
            client.call_procedure("trip", timeout=10, criticality=15)
        outage_seconds = time.monotonic() - killed_at
    summary = (
        f"the call had {result}, and the first commit came after {outage_seconds * 1000:.0f} ms; before the kill of "
        f"{leader} there were {election_count} elections, and the election timeouts were {timeouts} ms"
    )
    if outage_seconds > MAX_OUTAGE_SECONDS:
        raise PromiseBroken(summary)
    return summary


run_case(check_failover)
