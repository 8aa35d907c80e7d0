"""Under `until_committed`, a direct child that aborted or was refused is retried while the episode lasts.

Trigger: a rule with `site => 1` triggers two children. One is refused because site 2 is cut off for a moment.
Expected: after the repair, the next sample of the same overload sheds at site 2.
Got: the episode counts as satisfied, and site 2 never sheds. Sites 0 and 1 stay connected, so no result is lost.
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


def check_retry(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(site_option="" if case.is_control else ", site => 1"))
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


run_case(check_retry)
