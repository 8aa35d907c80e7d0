"""A block's variables are initialized each time that the block is entered.

Trigger: a loop's inner block declares a record, and assigns it only in the first iteration.
Expected, as in PostgreSQL 15: the second iteration fails, because the record is not assigned.
NULL is accepted too.
Got: it reads the first iteration's value, and commits a second command for breaker 17.
Control: a scalar variable, which is NULL in the second iteration.
"""

import contextlib

from harness import Case, PromiseBroken, run_case


def check_record(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(
        "CREATE TABLE command (site int, bay int, breaker int, PRIMARY KEY (site, bay)) WITH (site_column = site)"
    )
    variable_type, value = ("int", "target") if case.is_control else ("record", "target.id")
    with contextlib.suppress(case.firmdb.AbortedError):
        client.execute_sql(f"""DO $$ BEGIN FOR bay_index IN 1..2 LOOP
            DECLARE target {variable_type};
            BEGIN
                IF bay_index = 1 THEN SELECT 17 AS id INTO target; END IF;
                INSERT INTO command VALUES (0, bay_index, {value});
            END;
        END LOOP; END $$""")
    rows = client.execute_sql("SELECT bay, breaker FROM command").rows
    if (2, 17) in rows:
        raise PromiseBroken(f"bay 2 has the breaker of bay 1: {rows}")


run_case(check_record)
