"""Three equally critical transactions deadlock, because a validation never preempts by rank.

 No fault or load, and every step is an ordinary statement.
Trigger: `copy_limit` has the earliest deadline. Its validation waits for the intent of `set_rows`,
whose vote waits for the lock of an open block, whose next read waits for the intent of
`copy_limit`. A brief fourth block only fixes the order of the steps.
Expected: all end within milliseconds of the last statement, perhaps after a restart or a conflict.
Got: nothing moves until `copy_limit`, the highest-ranked one, aborts at its control point.
Control: `copy_limit` is more critical than `set_rows`, so its validation preempts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Case, PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE line (site integer PRIMARY KEY, mw bigint) WITH (site_column = site);
CREATE PROCEDURE copy_limit() LANGUAGE plpgsql AS $$
BEGIN UPDATE line SET mw = (SELECT mw * mw FROM line WHERE site = 0) WHERE site = 2; END $$;
CREATE PROCEDURE set_rows() LANGUAGE plpgsql AS $$
BEGIN UPDATE line SET mw = 5 WHERE site = 0; UPDATE line SET mw = 5 WHERE site = 1; END $$;
"""


def check_progress(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS)
    client.execute_sql("INSERT INTO line VALUES (0, 1), (1, 1), (2, 1)")

    def call_procedure(name: str, timeout_seconds: float, criticality: int) -> str:
        try:
            client.call_procedure(name, timeout=timeout_seconds, criticality=criticality)
        except case.firmdb.Error as error:
            return str(error.reason)
        return "committed"

    with ThreadPoolExecutor() as pool, client.begin_transaction(timeout=8, criticality=15) as block:
        block.execute_sql("SELECT mw FROM line WHERE site = 1")
        with client.begin_transaction(timeout=3, criticality=15) as brief_block:
            brief_block.execute_sql("SELECT mw FROM line WHERE site = 2")
            copy_result = pool.submit(call_procedure, "copy_limit", 5, 15)
            time.sleep(0.15)
            set_result = pool.submit(call_procedure, "set_rows", 10, 15 - case.is_control)
            time.sleep(0.15)
        time.sleep(0.15)
        start_time = time.monotonic()
        block.execute_sql("SELECT mw FROM line WHERE site = 2")
        wait_seconds = time.monotonic() - start_time
    summary = (
        f"the block's read took {wait_seconds:.2f} s; copy_limit: {copy_result.result()}, "
        f"set_rows: {set_result.result()}"
    )
    if wait_seconds > 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_progress)
