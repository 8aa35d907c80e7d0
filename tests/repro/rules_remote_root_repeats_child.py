"""A retry at another site starts no child whose key has written.

Trigger: a rule with `site => 2` triggers one child for site 1 and one for site 2. Site 2 is cut off when an
overload starts, so the rule runs at the sensor's site. The link is repaired while the overload lasts.
Expected: each site sheds once.
Got: the retry runs at site 2, and site 1 sheds twice.
Control: the rule has no `site`.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE PROCEDURE plan_shedding() LANGUAGE plpgsql AS $$
BEGIN PERFORM trigger_transaction(shed_load(1)); PERFORM trigger_transaction(shed_load(2)); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(plan_shedding(), deadline => '500ms' {site_option});
"""


def check_single_action(case: Case, rule_site: int = 2) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(site_option="" if case.is_control else f", site => {rule_site}"))
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")

    def publish_overload(sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
            time.sleep(0.3)

    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    publish_overload(3)
    cluster.repair_links()
    time.sleep(1)
    publish_overload(10)
    expect_equal("(site, shed_count)", client.execute_sql("SELECT * FROM relief").rows, [(1, 1), (2, 1)])


if __name__ == "__main__":
    run_case(check_single_action)
