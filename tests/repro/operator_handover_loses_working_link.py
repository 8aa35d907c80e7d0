"""A leader hands over only to a follower that hears every site that the leader reaches.

Trigger: at one moment, the leader of site 0 is cut from site 2, and both of its followers from site 1.
Expected: no handover, and writes at sites 0 and 1 keep committing.
Got: a follower counts as hearing site 1 for 3.5 s. The leadership moves, and the writes fail.
Control: the followers were cut 4 s earlier.
"""

import time
from collections import Counter

from harness import Case, PromiseBroken, run_case


def check_writes(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE meter (site integer PRIMARY KEY, kwh bigint) WITH (site_column = site)")
    client.execute_sql("INSERT INTO meter VALUES (0, 0), (1, 0)")
    time.sleep(2)
    leader = cluster.find_leader(0)
    cluster.cut_links(set(cluster.get_site_nodes(0)) - {leader}, cluster.get_site_nodes(1))
    time.sleep(4 if case.is_control else 0)
    cluster.cut_links([leader], cluster.get_site_nodes(2))
    results: Counter[str] = Counter()
    end_time = time.monotonic() + 8
    while time.monotonic() < end_time:
        time.sleep(0.02)
        try:
            client.execute_sql("UPDATE meter SET kwh = kwh + 1 WHERE site IN (0, 1)", timeout=0.3, criticality=15)
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[error.reason] += 1
    handover_count = sum(cluster.read_log(node).count("cut_from_sites") for node in cluster.get_site_nodes(0))
    summary = f"{handover_count} handovers, leader {leader} -> {cluster.find_leader(0)}; {dict(results)}"
    if handover_count > 0:
        raise PromiseBroken(summary)
    return summary


run_case(check_writes)
