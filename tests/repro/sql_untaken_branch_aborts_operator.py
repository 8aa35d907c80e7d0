"""docs/transactions.md: a wrong prediction restarts the transaction; only a request for a row takes the lock on it.

Trigger: no fault. An operator's block at site 2 has locked that site's reserve. A more critical call from site 1 has
`IF local_kw >= amount THEN` an update at site 0 `ELSE` one at site 2. The reserve of site 0 suffices.
Expected: both commit, as in release 974354f, because they share no row.
Got: home sends the intent of the predicted ELSE branch, which takes the lock. The block aborts with conflict.
Control: home has learned the row's value from an earlier call.
"""

import time

import harness
from checkers import sql_support


def check_operator(case: harness.Case) -> None:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    client, operator = cluster.connect_client(1), cluster.connect_client(2)
    client.apply_definitions(sql_support.DRAW_SCHEMA)
    client.execute_sql("INSERT INTO reserve VALUES (0, 1000), (2, 9000)")
    if case.is_control:
        client.call_procedure("draw_reserve", [0], criticality=15)
    time.sleep(1)

    def run_block() -> None:
        with operator.begin_transaction(timeout=20) as transaction:
            transaction.execute_sql("UPDATE reserve SET kw = kw * 2 WHERE site = 2")
            results["call"] = sql_support.run_transaction(
                case, client.call_procedure, "draw_reserve", [10], criticality=15
            )
            time.sleep(1)

    results: dict[str, str] = {}
    results["block"] = sql_support.run_transaction(case, run_block)
    harness.expect_equal("results", results, {"call": "committed", "block": "committed"})
    harness.expect_equal("kw", operator.execute_sql("SELECT kw FROM reserve").rows, [(990,), (18000,)])


harness.run_case(check_operator)
