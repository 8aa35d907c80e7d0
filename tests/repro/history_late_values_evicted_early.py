"""docs/transactions.md, Returned values: `get_outcome` has the late values of a RETURNING clause later.
docs/promises.md, P2: it needs only that `outcome_retention_bytes`, 24 MiB, still covers the transaction.

Trigger: 80 updates of one row return a text of 60 KB, 4.8 MB in all. A more critical write of that row is undecided
until after their deadlines, so they commit with `result_unavailable`. It then commits, and all values arrive together.
Expected: get_outcome has the rows of all 80.
Got: the first ones stay `result_unavailable` for good, with the message that their outcome will have the values. Late
values have a ring of their own, of an eighth of that memory, and the later ones evict them before any lookup.
Control: the values are on time.
"""

import concurrent.futures
import contextlib

import support
from checkers.history_support import hold_undecided_intent
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = "CREATE TABLE budget (site int PRIMARY KEY, used int NOT NULL, plan text) WITH (site_column = site)"
STATEMENT = "UPDATE budget SET used = used + 1 WHERE site = 0 RETURNING used, plan"
UPDATE_COUNT = 80


def check_late_values(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1, settings=support.LONG_TIMEOUTS)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO budget VALUES (0, 0, repeat('x', 60000)), (1, 0, NULL)")
    with (
        contextlib.nullcontext() if case.is_control else hold_undecided_intent(client),
        concurrent.futures.ThreadPoolExecutor(20) as executor,
    ):
        ids = list(executor.map(lambda _: client.execute_sql(STATEMENT, timeout=2).transaction_id, range(UPDATE_COUNT)))

    def list_incomplete_ids() -> list[str]:
        outcomes = map(client.get_outcome, ids)
        return [outcome.transaction_id for outcome in outcomes if outcome.reason != "none" or not outcome.result.rows]

    if not wait_until(lambda: not list_incomplete_ids(), 10):
        incomplete_ids = list_incomplete_ids()
        raise PromiseBroken(
            f"10 s after their writes, {len(incomplete_ids)} of {UPDATE_COUNT} commits still have no rows: "
            f"{client.get_outcome(incomplete_ids[0]).message}"
        )
    return f"get_outcome has the rows of all {UPDATE_COUNT} commits"


if __name__ == "__main__":
    run_case(check_late_values)
