"""docs/transactions.md, Wide transactions: in a one-shot call, a range depends only on which rows exist and on the used
columns. "An update of other columns neither delays nor restarts it."

Trigger: no fault. A load shed runs `UPDATE feeder SET is_open = true WHERE stage <= 2 AND NOT is_open` on 3,000 rows of
three sites, with a timeout of 2 s. Six clients of the same criticality, with timeouts of 0.3 s, each add to `load_kw`
of three feeders by a key range. With the argument `point`, they scale `load_kw` of one feeder instead.
Expected: the sheds commit, because neither statement uses a column that the other writes.
Got: they abort with `conflict` after 32 attempts. Each of the statements locks its rows, and only a vote compares the
columns of a lock: two locks conflict on any columns.
Control: the clients name the same three feeders with IN, so their additions take no lock.
"""

import contextlib
import random
import threading
import time

from checkers.history_support import start_emulated_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE feeder (site int, id int, stage int NOT NULL, is_open boolean NOT NULL, load_kw float8 NOT NULL,
    PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE update_load(p_site int, p_id int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET %s WHERE site = p_site AND %s;
END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET is_open = true WHERE stage <= 2 AND NOT is_open;
END $$;
"""
FEEDER_COUNT = 1000
WRITER_COUNT = 6
SHED_COUNT = 5


def check_sheds(case: Case) -> str:
    clauses = ("load_kw = load_kw + 1", "id BETWEEN p_id AND p_id + 2")
    if case.is_control:
        clauses = ("load_kw = load_kw + 1", "id IN (p_id, p_id + 1, p_id + 2)")
    elif "point" in case.arguments:
        clauses = ("load_kw = load_kw * 0.99", "id = p_id")
    cluster = start_emulated_cluster(case, [[0, 10, 10], [10, 0, 10], [10, 10, 0]])
    client, writer = cluster.connect_client(0), cluster.connect_client(1)
    client.apply_definitions(SCHEMA % clauses)
    for site in range(3):
        statement = "INSERT INTO feeder SELECT $1, id, id % 5, false, 100 FROM unnest($2::int[]) AS id"
        client.execute_sql(statement, [site, list(range(FEEDER_COUNT))])
    update_count = 0

    def update_loads() -> None:
        nonlocal update_count
        while True:
            with contextlib.suppress(case.firmdb.Error):
                key = [random.randrange(3), random.randrange(FEEDER_COUNT - 2)]
                writer.call_procedure("update_load", key, timeout=0.3, criticality=8)
                update_count += 1

    for _ in range(WRITER_COUNT):
        threading.Thread(target=update_loads, daemon=True).start()
    time.sleep(1)
    errors = []
    for _ in range(SHED_COUNT):
        client.execute_sql("UPDATE feeder SET is_open = false", criticality=15)
        try:
            client.call_procedure("shed_load", timeout=2, criticality=8)
        except case.firmdb.Error as error:
            errors.append(str(error))
    if conflicts := [error for error in errors if "conflict" in error or "lock" in error]:
        raise PromiseBroken(
            f"{len(conflicts)} of {SHED_COUNT} sheds failed beside {update_count} updates of another column: "
            f"{conflicts[0]}"
        )
    assert not errors and update_count > 50, (errors, update_count)
    return f"all {SHED_COUNT} sheds committed beside {update_count} updates of another column"


if __name__ == "__main__":
    run_case(check_sheds)
