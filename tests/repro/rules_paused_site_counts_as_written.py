"""An action that was refused is retried while the overload lasts.

Trigger: a rule has `site => 2`. All nodes of site 2 pause for 2 s, just as an overload starts.
Expected: site 2 sheds once, after the pause.
Got: site 2 records the firing as refused, but the episode has counted it as a write. The rule never acts.
Control: the rule has no `site`.
"""

import signal
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = 2; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(shed_load(), criticality => 15, deadline => '300ms' {site_option});
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(site_option="" if case.is_control else ", site => 2"))
    client.execute_sql("INSERT INTO relief VALUES (2, 0)")
    for signal_number in (signal.SIGSTOP, signal.SIGCONT, signal.SIGCONT):
        cluster.signal_nodes(signal_number, *cluster.get_site_nodes(2))
        for _ in range(10):
            client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
            time.sleep(0.2)
    outcomes = client.execute_sql("SELECT status, reason FROM firmdb_transactions WHERE rule_name = 'overload'").rows
    expect_equal(f"shed_count after {outcomes}", client.execute_sql("SELECT shed_count FROM relief").rows, [(1,)])


run_case(check_retry)
