"""One call at criticality 15 takes the top class's treatment from the application's work for a minute.

Trigger: the most critical work of an application has criticality 14, and 400 blocks are open, so that less critical
work waits for batches. Somebody makes one call at criticality 15. There is no fault.
Expected: two seconds later, the calls at 14 are as fast as before.
Got: they wait for batches, and lose their copies and restarts, for a minute.
Control: that call has criticality 14.
"""

import statistics
import time

from harness import PromiseBroken, run_case

OPEN_BLOCK_COUNT = 400
MAX_SLOWDOWN_SECONDS = 0.003


def check_latency(case):
    client = case.start_cluster(site_count=1).connect_client()
    client.apply_definitions("""
        CREATE TABLE feeder (site int PRIMARY KEY, load_kw bigint) WITH (site_column = site);
        CREATE PROCEDURE shed() LANGUAGE plpgsql AS $$ BEGIN
            UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 0;
        END $$""")
    client.execute_sql("INSERT INTO feeder VALUES (0, 0)")
    blocks = [client.begin_transaction(timeout=50, criticality=0) for _ in range(OPEN_BLOCK_COUNT)]
    for block in blocks:
        block.execute_sql("SELECT 1")

    def measure_latency():
        latencies = []
        for _ in range(100):
            start_time = time.monotonic()
            client.call_procedure("shed", timeout=1, criticality=14)
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.01)
        return statistics.quantiles(latencies, n=4)[0]

    before = measure_latency()
    client.call_procedure("shed", timeout=1, criticality=14 if case.is_control else 15)
    time.sleep(2)
    after = measure_latency()
    summary = f"first quartile of the latency: {before * 1000:.1f} ms before, {after * 1000:.1f} ms after"
    if after > before + MAX_SLOWDOWN_SECONDS:
        raise PromiseBroken(summary)
    return summary


run_case(check_latency)
