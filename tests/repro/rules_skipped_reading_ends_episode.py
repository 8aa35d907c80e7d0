"""docs/rules.md: a check that sums several lines "acts once on each overload", and a NaN "ends no episode".

Trigger: a rule without a condition sums two lines with is_fresh(), so that a dead sensor does not stop it. It has shed
load, and the overload lasts. The other line's sensor then sends a NaN for 0.2 s, three times. With the argument
`restart`, the site restarts three times instead, and the rule's own line reports first.
Expected: one shedding, and a second one at a later overload.
Got: one more shedding after each NaN or restart. A probe that has skipped the reading ends the episode.
Control: no NaN and no restart.
"""

import math
import time
from datetime import UTC, datetime

from checkers.leads_support import query_rows
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE PROCEDURE check_corridor() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 0 AND line IN (1, 2) AND is_fresh(sampled_at)) > 1000 THEN
        UPDATE relief SET shed_count = shed_count + 1 WHERE site = 0;
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow WHERE NEW.line = 1
DO ALSO SELECT trigger_transaction(check_corridor(), deadline => '1s');
"""


def check_single_action(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (0, 0)")

    def publish_samples(second_line_mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            for line, mw in ((1, 600.0), (2, second_line_mw)):
                client.publish_readings("flow", [(0, line, mw, datetime.now(UTC))])
                time.sleep(0.05)

    def get_shed_count() -> int:
        return query_rows(case, client, "SELECT shed_count FROM relief")[0][0]

    publish_samples(600.0, 10)
    assert get_shed_count() == 1
    for _ in range(0 if case.is_control else 3):
        if "restart" in case.arguments:
            cluster.kill_nodes(*cluster.nodes)
            cluster.start_nodes(*cluster.nodes)
            get_shed_count()
        else:
            publish_samples(math.nan, 2)
        publish_samples(600.0, 10)
    publish_samples(600.0, 10)
    expect_equal("shed count of one lasting overload", get_shed_count(), 1)
    publish_samples(100.0, 10)
    publish_samples(600.0, 10)
    expect_equal("shed count after a second overload", get_shed_count(), 2)


run_case(check_single_action)
