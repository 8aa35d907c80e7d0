"""A transaction runs again and again until its deadline, and starves less critical work at its site.

Trigger: a subquery reads an expired reading in a place where its error is discarded: the SET clause of a lock-free
UPDATE that matches no row, or the right side of a short-circuited `FOUND OR ...`. The expired reading stays in the
list of readings used, so each attempt to commit queues the transaction again, without a wait.
Expected: `UPDATE 0` or `stale_reading` at once.
Got: `deadline_missed` after the whole timeout of 3 s, with the leader busy throughout.
Control: the row exists, so the error is reported.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from typing import Any

import harness

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE corridor (site int, id int, total_mw float8, PRIMARY KEY (site, id)) WITH (site_column = site);
"""
UPDATE = "UPDATE corridor SET total_mw = (SELECT mw FROM flow WHERE site = 0 AND line = 1) WHERE site = 0 AND id = $1"


def check_update(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1).connect_client()

    def execute_statement(text: str, parameters: list[int], **options: Any) -> str:
        try:
            client.execute_sql(text, parameters, **options)
            return "committed"
        except case.firmdb.Error as error:
            return str(error.reason)

    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO corridor VALUES (0, 1, 0)")
    client.publish_readings("flow", [(0, 1, 100.0, datetime.now(UTC))])
    time.sleep(1.2)
    with ThreadPoolExecutor() as pool:
        update = pool.submit(execute_statement, UPDATE, [1 if case.is_control else 2], timeout=3, criticality=8)
        time.sleep(0.3)
        probes = {level: execute_statement("SELECT 1", [], timeout=0.7, criticality=level) for level in (0, 7, 15)}
    if update.result() not in ("committed", "stale_reading"):
        raise harness.PromiseBroken(
            f"the UPDATE ended with {update.result()}; SELECT 1 by criticality meanwhile: {probes}"
        )


harness.run_case(check_update)
