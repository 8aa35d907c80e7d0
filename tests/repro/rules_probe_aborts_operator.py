"""A probe has no effect and no outcome.

Trigger: a rule without a condition has acted, and the overload lasts. Its action updates a feeder.
An operator updates that feeder in a transaction block that spans a sample.
Expected: the block commits, because no firing runs.
Got: each sample's probe locks the row at criticality 15, so every block aborts with `conflict`.
Control: the rule has the condition in its WHERE, so it runs no probe.
"""

import contextlib
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN IF p_mw > 1000 THEN UPDATE feeder SET load_kw = load_kw - 100 WHERE site = 0; END IF; END $$;
CREATE RULE overload AS ON UPDATE TO flow {condition}
DO ALSO SELECT trigger_transaction(check_flow(NEW.mw), criticality => 15);
"""


def check_blocks(case: Case) -> None:
    client = case.start_cluster(site_count=1).connect_client()
    client.apply_definitions(SCHEMA.format(condition="WHERE NEW.mw > 1000" if case.is_control else ""))
    client.execute_sql("INSERT INTO feeder VALUES (0, 1000)")

    def publish_overload() -> None:
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.3)

    publish_overload()
    commit_count = 0
    for _ in range(10):
        with contextlib.suppress(case.firmdb.AbortedError):
            with client.begin_transaction(criticality=14) as transaction:
                transaction.execute_sql("UPDATE feeder SET load_kw = load_kw - 10 WHERE site = 0")
                publish_overload()
            commit_count += 1
    if commit_count < 5:
        raise PromiseBroken(f"{commit_count} of 10 blocks committed")


run_case(check_blocks)
