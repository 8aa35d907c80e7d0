"""Two equally critical transactions deadlock through a vote that waits for a possible overflow.

 No fault or load.
Trigger: `reset_load` sets a smallint at site 0 to 20,000 and reads a row of site 1. `add_load`,
whose deadline is later, adds 20,000 to that smallint and writes that row. Its vote at site 0 waits
for the intent of `reset_load`, whose validation at site 1 waits for the intent of `add_load`.
Neither holds a lock. A brief block only fixes the order of the steps.
Expected: each commits, or gets data_error for a real overflow, in milliseconds.
Got: nothing moves until `reset_load`, the higher-ranked one, aborts at its control point.
Control: the column is a bigint.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Case, PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE area (site integer PRIMARY KEY, kw %s, tag bigint) WITH (site_column = site);
CREATE PROCEDURE add_load(amount smallint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE area SET kw = kw + amount WHERE site = 0;
    UPDATE area SET tag = 1 WHERE site = 1;
END $$;
CREATE PROCEDURE reset_load(amount smallint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE area SET kw = amount WHERE site = 0;
    UPDATE area SET tag = 2 WHERE site = 2;
    IF (SELECT tag * tag FROM area WHERE site = 1) = 49 THEN RAISE EXCEPTION 'locked out'; END IF;
END $$;
"""


def check_progress(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS % ("bigint" if case.is_control else "smallint"))
    client.execute_sql("INSERT INTO area VALUES (0, 0, 0), (1, 0, 0), (2, 0, 0)")

    def call_procedure(name: str, timeout_seconds: float) -> str:
        try:
            client.call_procedure(name, [20000], timeout=timeout_seconds, criticality=15)
        except case.firmdb.Error as error:
            return str(error.reason)
        return "committed"

    with ThreadPoolExecutor() as pool:
        with client.begin_transaction(timeout=3, criticality=15) as brief_block:
            brief_block.execute_sql("SELECT tag FROM area WHERE site = 2")
            reset_result = pool.submit(call_procedure, "reset_load", 5)
            time.sleep(0.15)
            add_result = pool.submit(call_procedure, "add_load", 10)
            time.sleep(0.15)
        start_time = time.monotonic()
    wait_seconds = time.monotonic() - start_time
    summary = f"after {wait_seconds:.2f} s, reset_load: {reset_result.result()}, add_load: {add_result.result()}"
    if wait_seconds > 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_progress)
