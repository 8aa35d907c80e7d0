"""An UPDATE that matches no row commits on an idle cluster, however often it is repeated.

Trigger: one client runs 3,000 UPDATE statements in sequence, whose full key names no row. Each falls back from an
intent to an exact read. The site has seen a more critical transaction in the last minute.
Expected: `UPDATE 0` every time; there is no conflict, stale reading or load.
Got: after about 2,200 statements, half of them abort with `overload`.
Control: the row exists.
"""

import harness

SCHEMA = "CREATE TABLE alarm (site int, id int, is_raised boolean, PRIMARY KEY (site, id)) WITH (site_column = site)"
STATEMENT_COUNT = 3000


def check_updates(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO alarm VALUES (0, 1, true)", criticality=15)
    abort_count = 0
    for _ in range(STATEMENT_COUNT):
        try:
            client.execute_sql(
                "UPDATE alarm SET is_raised = false WHERE site = 0 AND id = $1", [1 if case.is_control else 2]
            )
        except case.firmdb.RefusedError:
            pass
        except case.firmdb.AbortedError as error:
            if error.reason != "overload":
                raise
            abort_count += 1
    harness.expect_equal(f"aborts for overload among {STATEMENT_COUNT} statements", abort_count, 0)


harness.run_case(check_updates)
