"""A firing aborts with `catalog_changed` only if its catalog version has been evicted (128 are kept).

Trigger: four clients create unrelated rules, 120 in all, while a `once` rule hands its action to other sites.
Expected: no action aborts with `catalog_changed`.
Got: a site compiles several new versions as one and never has those in between. Actions of criticality 15 that
fired at such a version a moment ago abort, and so do their contingencies.
Control: one client creates the same rules.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE shedding (site integer, line integer, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_line integer) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO shedding VALUES (current_site(), p_line); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(shed_load(NEW.line),
    site => 1 + NEW.line % 2, criticality => 15, repeat => 'once', contingency => shed_load(NEW.line));
"""
UNRELATED_RULE = """CREATE RULE spare_{0} AS ON UPDATE TO flow WHERE NEW.line = -{0}
DO ALSO SELECT trigger_transaction(shed_load(NEW.line));"""


def check_outcomes(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    administrators = [cluster.connect_client() for _ in range(1 if case.is_control else 4)]

    def create_rules(index: int) -> None:
        for number in range(1 + index, 121, len(administrators)):
            administrators[index].apply_definitions(UNRELATED_RULE.format(number))

    with ThreadPoolExecutor() as pool:
        tasks = [pool.submit(create_rules, index) for index in range(len(administrators))]
        for line in itertools.takewhile(lambda _: not all(task.done() for task in tasks), range(4000)):
            client.publish_readings("flow", [(0, line, 1200.0, datetime.now(UTC))])
            time.sleep(0.001)
        for task in tasks:
            task.result()
    time.sleep(2)
    rows = client.execute_sql("SELECT message FROM firmdb_transactions WHERE reason = 'catalog_changed'").rows
    if rows:
        raise PromiseBroken(f"{len(rows)} actions and contingencies of {line + 1} firings aborted: {rows[0][0]}")
    return f"{line + 1} firings"


run_case(check_outcomes)
