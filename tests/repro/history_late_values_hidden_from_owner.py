"""docs/transactions.md, Returned values: if a RETURNING value is late, the commit has no rows, and "`get_outcome` has
them later".

Trigger: a role with SELECT and UPDATE on a table runs `UPDATE ... RETURNING used`. A more critical write of that row is
undecided until after the deadline, so the statement commits with `result_unavailable`. A site that fails just after its
vote has the same effect. The same client then calls get_outcome.
Expected: the outcome has the statement's row.
Got: `committed`, with the reason `none` and no result, for good. A role sees the data of only those outcomes that name
a procedure which it may execute, so not that of its own SQL text, even of `CALL`.
Control: the role also has SELECT on firmdb_transactions, which shows it every role's outcomes.
"""

import support
from checkers.history_support import hold_undecided_intent
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE budget (site int PRIMARY KEY, used int NOT NULL) WITH (site_column = site);
CREATE ROLE dispatcher;
GRANT SELECT, UPDATE ON budget TO dispatcher;
"""
STATEMENT = "UPDATE budget SET used = used + 1 WHERE site = 0 RETURNING used"


def check_late_values(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1, settings=support.LONG_TIMEOUTS)
    administrator = cluster.connect_client(0)
    administrator.apply_definitions(SCHEMA + "GRANT SELECT ON firmdb_transactions TO dispatcher;" * case.is_control)
    administrator.execute_sql("INSERT INTO budget VALUES (0, 0), (1, 0)")
    cluster.run_command("credentials", "issue", "--role", "dispatcher").check_returncode()
    client = cluster.connect_client(0, role="dispatcher")
    assert client.execute_sql(STATEMENT).rows == [(1,)]

    with hold_undecided_intent(administrator):
        result = client.execute_sql(STATEMENT, timeout=1)
    try:
        raise AssertionError(f"the values were not late: {result.rows}")
    except case.firmdb.ResultUnavailableError:
        pass
    assert wait_until(lambda: administrator.get_outcome(result.transaction_id).reason != "result_unavailable", 20)
    expected_rows = administrator.get_outcome(result.transaction_id).result.rows
    outcome = client.get_outcome(result.transaction_id)
    if outcome.result is None or outcome.result.rows != expected_rows:
        raise PromiseBroken(
            f"get_outcome of the client's own statement: expected rows {expected_rows}, got status {outcome.status}, "
            f"reason {outcome.reason!r} and result {outcome.result}"
        )
    return f"get_outcome returned {expected_rows}"


if __name__ == "__main__":
    run_case(check_late_values)
