"""docs/transactions.md, Fast sensors: a writer "locks the rows that it wrote, and those that it read in the same
tables". Locks: a block aborts with `conflict` only if a higher-ranked request needs its rows.

Trigger: no fault. A trip at criticality 15 reads the 60 Hz loads of feeders 0 to 39 at another site, 10 ms away, and
opens the breaker of the highest. The loads are noisy. An operator's block has updated breaker 99, which the trip
neither reads nor writes. With the argument `critical`, the block has criticality 15 and the trip 8.
Expected: the blocks and the trips commit.
Got: a run that selects another breaker than the previous one locks the whole table, which aborts the block with
`conflict`. With `critical`, the trip waits for the block instead, and misses its deadline.
Control: the block's row is in another table.
"""

import random
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from checkers.leads_support import start_emulated_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int, id int, open_count int NOT NULL, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE recloser (site int, id int, open_count int NOT NULL, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE feeder_load (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE PROCEDURE shed_largest() LANGUAGE plpgsql AS $$ DECLARE feeder int; BEGIN
    SELECT id INTO feeder FROM feeder_load WHERE site = 1 ORDER BY mw DESC LIMIT 1;
    UPDATE breaker SET open_count = open_count + 1 WHERE site = 1 AND id = feeder;
END $$;
"""
FEEDER_COUNT = 40
ROUND_COUNT = 20


def check_blocks(case: Case) -> str:
    cluster = start_emulated_cluster(case, 20)
    client, operator, publisher = cluster.connect_client(0), cluster.connect_client(1), cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    rows = ", ".join(f"(1, {breaker}, 0)" for breaker in [*range(FEEDER_COUNT), 99])
    for table in ("breaker", "recloser"):
        client.execute_sql(f"INSERT INTO {table} VALUES {rows}")

    def publish_samples() -> None:
        while True:
            now = datetime.now(UTC)
            publisher.queue_readings("feeder_load", [(1, i, random.gauss(50, 1), now) for i in range(FEEDER_COUNT)])
            time.sleep(1 / 60)

    threading.Thread(target=publish_samples, daemon=True).start()
    time.sleep(1)
    table = "recloser" if case.is_control else "breaker"
    block_criticality, trip_criticality = (15, 8) if "critical" in case.arguments else (0, 15)
    errors = Counter()
    for _ in range(ROUND_COUNT):
        try:
            with operator.begin_transaction(timeout=20, criticality=block_criticality) as block:
                block.execute_sql(f"UPDATE {table} SET open_count = 0 WHERE site = 1 AND id = 99")
                try:
                    client.call_procedure("shed_largest", timeout=1, criticality=trip_criticality)
                except case.firmdb.Error as error:
                    errors[f"trip: {error}"] += 1
        except case.firmdb.ConflictError as error:
            errors[f"block: {error}"] += 1
    if errors.total() > 1:
        raise PromiseBroken(f"{errors.total()} of {ROUND_COUNT} rounds failed: {errors.most_common(1)}")
    return f"{ROUND_COUNT - errors.total()} of {ROUND_COUNT} blocks and trips committed"


run_case(check_blocks)
