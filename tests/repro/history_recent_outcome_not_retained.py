"""get_outcome never resolves a new unknown outcome once an older one with a later deadline has been evicted.

Promised: get_outcome resolves every outcome_unknown while outcome_retention_bytes covers the transaction.
Trigger: a write with a 60 s timeout commits, and later outcomes evict its record. Then a write with a 300 ms
timeout is sent to a paused home. Nothing is evicted after that, and the outcome just before it is retained.
Expected: aborted / no_effect, as in the control, where the first write has a 1 s timeout.
Got: outcome_unknown / not_retained for good, as for every id whose deadline is within those 60 s.
"""

import signal
import time

from harness import expect_equal, run_case, wait_until

DEFINITIONS = """
CREATE TABLE counter (site integer PRIMARY KEY, total bigint) WITH (site_column = site);
CREATE PROCEDURE add_one(padding text) LANGUAGE plpgsql AS $$
BEGIN UPDATE counter SET total = total + 1 WHERE site = 0; END $$;
"""


def resolve_unknown_outcome(case):
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS)
    client.execute_sql("INSERT INTO counter VALUES (0, 0)", timeout=1)
    client.call_procedure("add_one", [""], timeout=1 if case.is_control else 60)
    for _ in range(1400):  # 28 MB of outcomes, in place of the 200,000 of a few seconds of a storm.
        client.call_procedure("add_one", ["x" * 20_000], timeout=1)
    time.sleep(1.1)
    earlier_id = client.call_procedure("add_one", [""], timeout=1).transaction_id
    cluster.signal_nodes(signal.SIGSTOP, *cluster.nodes)
    time.sleep(0.005)
    try:
        client.call_procedure("add_one", [""], timeout=0.3)
        raise RuntimeError("a paused site answered")
    except case.firmdb.OutcomeUnknownError as error:
        unknown_id = error.transaction_id
    time.sleep(0.2)
    cluster.signal_nodes(signal.SIGCONT, *cluster.nodes)
    wait_until(lambda: client.get_outcome(unknown_id).status != "outcome_unknown", 5)
    if client.get_outcome(earlier_id).status != "committed":
        raise RuntimeError("the retention does not cover the earlier transaction")
    outcome = client.get_outcome(unknown_id)
    expect_equal(f"resolved ({outcome.reason}: {outcome.message})", outcome.status != "outcome_unknown", True)
    return f"{outcome.status} / {outcome.reason}"


run_case(resolve_unknown_outcome)
