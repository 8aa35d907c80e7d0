"""A site that dies while a rule without a condition hands it a child stops the rule's actions at the healthy sites.

Trigger:  at each sample, every 20 ms, the rule triggers one check at each of sites 1 and 2 (`site => n`). A check reads
          its site's threshold, and sheds there if the flow exceeds it. Site 2 is killed under normal flow. Three
          overloads follow, with normal samples between them. `read_only`: site 2's child has no writing statement.
          `condition`: the rule has a condition that holds throughout, and one overload follows.
Expected: site 1 sheds three times.
Got:      it never sheds. The child that site 2 never answered satisfies the episode, and its probe fails.
Control:  site 2 is killed 1 s before the first sample.
"""

import signal
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE relief (site int PRIMARY KEY, threshold_mw float8, shed_count int) WITH (site_column = site);
CREATE PROCEDURE check_site(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = current_site() AND threshold_mw < p_mw; END $$;
CREATE PROCEDURE report_site(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN PERFORM FROM relief WHERE site = current_site() AND threshold_mw < p_mw; END $$;
CREATE PROCEDURE check_sites(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM trigger_transaction(check_site(p_mw), site => 1, idempotency_key => 'first');
    PERFORM trigger_transaction({procedure}(p_mw), site => 2, idempotency_key => 'second');
END $$;
CREATE RULE corridor AS ON UPDATE TO flow {condition}
DO ALSO SELECT trigger_transaction(check_sites(NEW.mw), criticality => 15, deadline => '200ms');
"""


def check_episodes(case: Case) -> None:
    cluster = case.start_cluster(site_count=4)
    client = cluster.connect_client()

    def publish_samples(mw: float, duration_seconds: float) -> None:
        end_time = time.monotonic() + duration_seconds
        while time.monotonic() < end_time:
            client.publish_readings("flow", [(0, 1, mw, datetime.now(UTC))])
            time.sleep(0.02)

    procedure = "report_site" if "read_only" in case.arguments else "check_site"
    condition, overload_count = ("WHERE NEW.mw > 400", 1) if "condition" in case.arguments else ("", 3)
    client.apply_definitions(SCHEMA.format(procedure=procedure, condition=condition))
    client.execute_sql("INSERT INTO relief VALUES (1, 1000, 0), (2, 1000, 0)")
    if not case.is_control:
        publish_samples(500, 1)
    cluster.signal_nodes(signal.SIGKILL, *cluster.get_site_nodes(2))
    if case.is_control:
        time.sleep(1)
    for _ in range(overload_count):
        publish_samples(500, 1.5)
        publish_samples(1500, 1.5)
    rows = client.execute_sql("SELECT shed_count FROM relief WHERE site = 1").rows
    expect_equal("actions at site 1", rows, [(overload_count,)])


run_case(check_episodes)
