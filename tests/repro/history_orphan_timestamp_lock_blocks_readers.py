"""An ended transaction holds no lock, and docs/transactions.md: a read "waits only for an undecided write that could
commit below" its timestamp. docs/promises.md: a failover takes about 15 ms.

Trigger: a trip at site 0, with criticality 8 and a timeout of 30 s, reads a fast sensor, and waits for the timestamp
lock of a breaker at site 1. Site 0 then hands its leadership over. The row's holder commits, and so does the trip.
Expected: a plain read of the breaker commits.
Got: site 1 also grants the old leader's request, which nobody unlocks. Every read of that row waits for it until the
committed trip's deadline.
Control: site 0 keeps its leader.
"""

import concurrent.futures
import time

from checkers.leads_support import Feed
from harness import Case, PromiseBroken, run_case, wait_until
from support import LONG_TIMEOUTS

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1min');
CREATE TABLE breaker (site int PRIMARY KEY, open_count integer NOT NULL, note text) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT sum(mw) FROM flow WHERE site = 1) > 1000 THEN
        UPDATE breaker SET open_count = open_count + 1 WHERE site = 1;
    END IF;
END $$;
"""


def check_locks(case: Case) -> str:
    cluster = case.start_cluster(settings=LONG_TIMEOUTS)
    client, operator = cluster.connect_client(0), cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, 0, NULL)")
    Feed(case, cluster.connect_client(1), "flow", [(1, line, 100.0) for line in range(100)], 0.005)
    time.sleep(1.5)
    old_leader = cluster.find_leader(0)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        with operator.begin_transaction(timeout=60, criticality=9) as block:
            block.execute_sql("UPDATE breaker SET note = 'inspected' WHERE site = 1")
            call = executor.submit(client.call_procedure, "open_breaker", timeout=30, criticality=8)
            time.sleep(0.5)
            if not case.is_control:
                cluster.run_command("transfer-leadership", "--site", "0").check_returncode()
                assert wait_until(lambda: cluster.find_leader(0) != old_leader, 10)
            time.sleep(1)
        transaction_id = call.result().transaction_id

    time.sleep(1)
    try:
        rows = operator.execute_sql("SELECT open_count FROM breaker WHERE site = 1", timeout=5).rows
    except case.firmdb.DeadlineMissedError as error:
        locks = operator.execute_sql("SELECT transaction_id, mode FROM firmdb_locks WHERE site = 1").rows
        assert transaction_id in [row[0] for row in locks], (locks, error)
        raise PromiseBroken(f"a read missed its deadline of 5 s behind a committed trip's lock: {error}") from None
    return f"the read returned {rows}"


run_case(check_locks)
