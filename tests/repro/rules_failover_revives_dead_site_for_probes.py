"""docs/rules.md, Episodes: a probe that skips an input ends no episode only if that input "was still available at the
last write".

Trigger: a check counts votes with is_reachable(). Site 2 has been dead since before the first overload, and the rule
has acted without it. The leader of site 0 fails during an overload. Two more overloads follow, 1.5 s apart.
Expected: one shedding for each overload.
Got: none for the two later overloads. The new leader dates the loss of site 2 to its own start, after the write.
Control: no failover.
"""

import time

from checkers.rules_support import Feed, query_rows
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE PROCEDURE count_votes() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT count(*) FROM flow WHERE site IN (0, 1, 2) AND mw > 1000 AND is_reachable(site)) >= 2 THEN
        UPDATE relief SET shed_count = shed_count + 1 WHERE site = 0;
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow WHERE NEW.site = 0
DO ALSO SELECT trigger_transaction(count_votes(), deadline => '1s');
"""


def check_shed_counts(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (0, 0)")
    Feed(case, cluster.connect_client(1), "flow", [(1, 1200.0)])
    leader = cluster.find_leader(0)
    cluster.kill_nodes(*cluster.get_site_nodes(2))
    feed = Feed(case, client, "flow", [(0, 500.0)])
    time.sleep(3)
    shed_counts = []
    for overload_index in range(4):
        feed.rows = [(0, 1200.0)]
        time.sleep(1.5)
        if overload_index == 1 and not case.is_control:
            cluster.kill_nodes(leader)
            time.sleep(1)
        feed.rows = [(0, 500.0)]
        time.sleep(1.5)
        shed_counts.append(query_rows(case, client, "SELECT shed_count FROM relief WHERE site = 0")[0][0])
    expect_equal("shed count after each overload", shed_counts, [1, 2, 3, 4])


run_case(check_shed_counts)
