"""A larger overload gets a higher criticality, and less critical lock holders do not block it.

Trigger: the tutorial's rule. A block of criticality 10 holds the feeder. The flow rises to 1,200 MW (criticality
8), whose firing waits for the lock, and 100 ms later to 1,600 MW (criticality 15).
Expected: the load is shed within a second of the first sample of 1,600 MW.
Got: those samples neither fire nor raise the running firing. Nothing is shed until it misses its 2 s deadline.
Control: the first sample is 900 MW.
"""

import contextlib
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET load_kw = load_kw - 1000 WHERE site = 1; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw >= 1000 DO ALSO SELECT trigger_transaction(shed_load(),
    criticality => CASE WHEN NEW.mw >= 1500 THEN 15 ELSE 8 END, deadline => '2s');
"""


def check_delay(case: Case) -> str:
    client = case.start_cluster(replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (1, 5000)")
    sample_times = []
    with contextlib.suppress(case.firmdb.ConflictError), client.begin_transaction(timeout=10, criticality=10) as block:
        block.execute_sql("SELECT load_kw FROM feeder WHERE site = 1 FOR UPDATE")
        for mw in [900.0 if case.is_control else 1200.0] + [1600.0] * 30:
            sample_times.append(datetime.now(UTC))
            client.publish_readings("flow", [(0, mw, sample_times[-1])])
            time.sleep(0.1)
    [(decided_at,)] = client.execute_sql(
        "SELECT decided_at FROM firmdb_transactions WHERE rule_name = 'overload' AND status = 'committed'"
    ).rows
    delay = (decided_at - sample_times[1]).total_seconds()
    summary = f"shed {delay:.3f} s after the first sample of criticality 15"
    if delay > 1:
        raise PromiseBroken(summary)
    return summary


run_case(check_delay)
