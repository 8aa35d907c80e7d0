"""docs/rules.md: a rule without a condition "acts once on each overload", and a probe that fails because a site is
down ends nothing. docs/lost-sites.md recommends `count(*) >= 2` with is_reachable() as safe against missing rows.

Trigger: sites 0 and 1 both measure an overload that lasts, and site 2 does not. Site 0's check counts the votes as in
examples/voting.sql, and sheds. Then site 1 pauses three times for 0.5 s, within `valid_for`.
Expected: one shedding, and a second one at a later overload.
Got: one more shedding after each pause. A probe that has skipped site 1 finds nothing to do, and ends the episode.
Control: no pause.
"""

import signal
import time

from checkers.rules_support import Feed, query_rows
from harness import Case, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = 0; END $$;
CREATE PROCEDURE count_votes() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT count(*) FROM flow WHERE site IN (0, 1, 2) AND mw > 1000 AND is_reachable(site)) >= 2 THEN
        PERFORM trigger_transaction(shed_load());
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow WHERE NEW.site = 0
DO ALSO SELECT trigger_transaction(count_votes(), deadline => '1s');
"""


def check_single_action(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    clients = [cluster.connect_client(site) for site in range(3)]
    clients[0].apply_definitions(SCHEMA)
    clients[0].execute_sql("INSERT INTO relief VALUES (0, 0)")

    def get_shed_count() -> int:
        return query_rows(case, clients[0], "SELECT shed_count FROM relief WHERE site = 0")[0][0]

    feeds = [Feed(case, clients[site], "flow", [(site, mw)]) for site, mw in enumerate((1200.0, 1200.0, 500.0))]
    assert wait_until(lambda: get_shed_count() == 1, 10), "the rule should have acted"
    for _ in range(3):
        time.sleep(1)
        if not case.is_control:
            cluster.signal_nodes(signal.SIGSTOP, (1, 0))
            time.sleep(0.5)
            cluster.signal_nodes(signal.SIGCONT, (1, 0))
    time.sleep(1)
    expect_equal("shed count of one lasting overload", get_shed_count(), 1)
    for mw in (500.0, 1200.0):
        feeds[1].rows = [(1, mw)]
        time.sleep(1.5)
    expect_equal("shed count after a second overload", get_shed_count(), 2)


run_case(check_single_action)
