"""A rule without a condition acts on each overload at the healthy sites while another site is lost.

Trigger: the rule's action triggers one check for site 1 and one for site 2, each of which reads its site's
limit. Site 2 is cut off. There are three overloads, with normal samples for 1.2 s between them.
Expected: site 1 sheds three times.
Got: once. The probe of site 2's check fails, so the first episode never ends, and site 1's child has written in it.
Control: no cut.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE relief (site integer PRIMARY KEY, limit_mw float8, shed_count integer) WITH (site_column = site);
CREATE PROCEDURE check_site(p_site integer, p_mw float8) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = p_site AND p_mw > limit_mw; END $$;
CREATE PROCEDURE check_sites(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM trigger_transaction(check_site(1, p_mw), idempotency_key => '1');
    PERFORM trigger_transaction(check_site(2, p_mw), idempotency_key => '2');
END $$;
CREATE RULE corridor AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(check_sites(NEW.mw), deadline => '300ms');
"""


def check_episodes(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (1, 1000, 0), (2, 1000, 0)")
    if not case.is_control:
        cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
        time.sleep(0.5)
    for mw in ([1200.0] * 3 + [500.0] * 6) * 3:
        client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
        time.sleep(0.2)
    expect_equal(
        "shed count of site 1", client.execute_sql("SELECT shed_count FROM relief WHERE site = 1").rows, [(3,)]
    )


run_case(check_episodes)
