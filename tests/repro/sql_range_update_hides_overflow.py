"""docs/sql.md, Differences from PostgreSQL: only an intermediate result may exceed its type. "A stored value is always
checked."

Trigger: no fault. One call adds 2,147,483,647 to a positive integer column of one key, and then sets that column by a
key range. With the argument `delete`, it deletes the range instead.
Expected: the call aborts with `data_error`, as it does in a transaction block and in PostgreSQL.
Got: it commits. The range reads only its used columns, so nothing evaluates the addition that it overwrites.
Control: the second statement names the key.
"""

import support
from harness import Case, PromiseBroken, run_case

SCHEMA = "CREATE TABLE meter (site int, id int, kwh int NOT NULL, PRIMARY KEY (site, id)) WITH (site_column = site);"


def check_overflow(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1, settings=support.LONG_TIMEOUTS)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO meter VALUES (0, 0, 5)")
    statement = "DELETE FROM meter" if "delete" in case.arguments else "UPDATE meter SET kwh = 7"
    try:
        client.execute_sql(
            "DO $$ BEGIN UPDATE meter SET kwh = kwh + 2147483647 WHERE site = 0 AND id = 0; "
            f"{statement} WHERE site = 0 AND {'id = 0' if case.is_control else 'id < 5'}; END $$"
        )
    except case.firmdb.Error as error:
        assert error.reason == "data_error", error
        return str(error)
    raise PromiseBroken(f"an overflowing UPDATE committed, and left {client.execute_sql('SELECT * FROM meter').rows}")


if __name__ == "__main__":
    run_case(check_overflow)
