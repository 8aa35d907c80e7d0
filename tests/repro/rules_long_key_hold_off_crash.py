"""A sample is stored or rejected, and its firing gets an outcome.

Trigger: a rule with a default hold-off triggers 20 children. One sample has a text key of 60,000 bytes.
Expected: every node keeps running.
Got: each child carries the key twice more than the size check counts, so the outcome exceeds a log entry. The
leader fails an assertion, and so does its successor: the site loses its majority.
Control: the rule has no hold-off.
"""

import contextlib
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer, name text, mw float8, sampled_at timestamptz, PRIMARY KEY (site, name))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE command (site integer, feeder integer, PRIMARY KEY (site, feeder)) WITH (site_column = site);
CREATE PROCEDURE shed_feeder(p_feeder integer) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command VALUES (0, p_feeder); END $$;
CREATE PROCEDURE plan_shedding() LANGUAGE plpgsql AS $$
BEGIN FOR i IN 1..20 LOOP PERFORM trigger_transaction(shed_feeder(i)); END LOOP; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(plan_shedding() {hold_off_option});
"""


def check_nodes(case: Case) -> None:
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(hold_off_option="" if case.is_control else ", hold_off => '1s'"))
    with contextlib.suppress(case.firmdb.PublishError):
        client.publish_readings("flow", [(0, "k" * 60_000, 1200.0, datetime.now(UTC))])
    wait_until(lambda: len(cluster.get_exited_nodes()) > 1, 4)
    expect_equal("exited nodes", cluster.get_exited_nodes(), {})


run_case(check_nodes)
