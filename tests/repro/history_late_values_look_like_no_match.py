"""docs/promises.md: a returned value is that of the serial order. docs/sql.md: RETURNING has PostgreSQL's semantics,
where a successful UPDATE without rows has changed nothing. docs/gateway.md mentions the behavior below.

Trigger: default settings and no fault. psycopg runs `UPDATE ... RETURNING used` through the gateway, while a more
critical write of that row is undecided. A site that fails just after its vote has the same effect.
Expected: the row, or an error. At 974354f the statement aborts and writes nothing.
Got: success with no rows and rowcount 0, exactly as if no row had matched, although the row was updated. Drivers hide
the warning by default. No SQL statement can fetch the values later: firmdb_transactions has no column for them.
Control: no other write is undecided.
"""

import contextlib

import psycopg
import support
from checkers.history_support import hold_undecided_intent
from harness import Case, PromiseBroken, run_case

SCHEMA = "CREATE TABLE budget (site int PRIMARY KEY, used int NOT NULL) WITH (site_column = site)"
STATEMENT = "UPDATE budget SET used = used + 1 WHERE site = 0 RETURNING used"


def check_returned_rows(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1, settings=support.LONG_TIMEOUTS)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO budget VALUES (0, 0), (1, 0)")
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    assert connection.execute(STATEMENT).fetchall() == [(1,)]

    with contextlib.nullcontext() if case.is_control else hold_undecided_intent(client):
        try:
            cursor = connection.execute(STATEMENT)
        except psycopg.Error as error:
            return f"the statement reported {error.sqlstate}"
    rows = cursor.fetchall()
    increment = client.execute_sql("SELECT used FROM budget WHERE site = 0").rows[0][0] % 100 - 1
    if len(rows) != 1 or increment != 1:
        raise PromiseBroken(
            f"the UPDATE succeeded with rows {rows} and rowcount {cursor.rowcount}, and added {increment} to the row"
        )
    return f"the statement returned {rows}"


if __name__ == "__main__":
    run_case(check_returned_rows)
