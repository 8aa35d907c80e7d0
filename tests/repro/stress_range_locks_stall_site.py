"""Three SELECTs of criticality 0 on an empty table take a site down for many seconds.

Trigger: a transaction block of criticality 0 runs three queries, each with 4,000 values of a key prefix in an IN
list. That is within the limit of 4,096 key ranges. There is no fault and no other load.
Expected: calls of criticality 15 with 300 ms timeouts, on another table, keep committing.
Got: each range lock scans all others, in one task on the leader's thread. The leader is replaced, the client
replays the block, and the successor stalls too. There are dozens of elections, and most critical calls end as
outcome_unknown.
Control: the same queries outside a block, where they take no lock.
"""

import threading
import time
from collections import Counter

from harness import PromiseBroken, run_case

QUERY_COUNT = 3
RANGES_PER_QUERY = 4000
SCHEMA = """
CREATE TABLE shed_plan (site integer, line integer, step integer, PRIMARY KEY (site, line, step))
    WITH (site_column = site);
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 0;
    END $$;
"""


def run_queries(executor):
    for index in range(QUERY_COUNT):
        lines = ", ".join(str(index * RANGES_PER_QUERY + offset) for offset in range(RANGES_PER_QUERY))
        executor.execute_sql(f"SELECT count(*) FROM shed_plan WHERE site = 0 AND line IN ({lines})")


def check_promise(case):
    cluster = case.start_cluster(site_count=1)
    client, report_client = cluster.connect_client(), cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1000000)")

    def run_report():
        time.sleep(0.5)
        try:
            if case.is_control:
                run_queries(report_client)
            else:
                with report_client.begin_transaction(timeout=30, criticality=0) as block:
                    run_queries(block)
        except case.firmdb.Error as error:
            print(f"the report failed: {error}")
        time.sleep(0.5)

    report = threading.Thread(target=run_report)
    report.start()
    results, start_time, failed_seconds = Counter(), time.monotonic(), 0.0
    while report.is_alive():
        call_time = time.monotonic()
        time.sleep(0.02)
        try:
            client.call_procedure("shed_load", [], timeout=0.3, criticality=15)
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[type(error).__name__] += 1
            failed_seconds += time.monotonic() - call_time
    summary = (
        f"critical calls failed for {failed_seconds:.1f} of {time.monotonic() - start_time:.1f} s: {dict(results)}"
    )
    if failed_seconds > 1:
        raise PromiseBroken(summary)
    return summary


run_case(check_promise)
