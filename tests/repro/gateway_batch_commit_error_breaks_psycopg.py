"""A psycopg batch whose commit fails raises that error, and its connection stays usable.

Trigger: executemany in autocommit mode, whose commit fails because a deferred rule raises.
With the argument `unknown`, a pipeline's commit gets no answer because its home is paused.
Expected: SQLSTATE P0001 (08007), and then a working connection.
Got: an OperationalError without SQLSTATE or transaction id, and every later statement fails with "cannot exit
pipeline mode while busy". The batch whose outcome was unknown may commit.
Control: the batch runs in a block, so that the error answers COMMIT and not Sync.
"""

import contextlib
import signal
import time

import psycopg
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE check_command(command_id int) LANGUAGE plpgsql AS $$ BEGIN
    IF command_id = 13 THEN RAISE EXCEPTION 'interlock'; END IF; END $$;
CREATE RULE interlock AS ON INSERT TO command
    DO ALSO SELECT trigger_transaction(check_command(NEW.id), coupling => 'deferred');
"""
INSERT = "INSERT INTO command VALUES (0, %s) RETURNING id"


def check_commit_error(case: Case) -> None:
    is_unknown = "unknown" in case.arguments
    cluster = case.start_cluster(site_count=1, replica_count=1)
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    connection.execute(SCHEMA)
    connection.execute("SET deadline = '2s'")
    sqlstate = "no error"
    try:
        with connection.transaction() if case.is_control else contextlib.nullcontext():
            if is_unknown:
                with connection.pipeline():
                    connection.execute(INSERT, (1,)).fetchall()
                    cluster.signal_nodes(signal.SIGSTOP, (0, 0))
            else:
                connection.cursor().executemany(INSERT, [(12,), (13,), (14,)])
    except psycopg.Error as error:
        print(repr(error))
        sqlstate = error.sqlstate
    cluster.signal_nodes(signal.SIGCONT, (0, 0))
    time.sleep(2 * is_unknown)
    try:
        next_result = connection.execute("SELECT 1").fetchone()
    except psycopg.Error as error:
        next_result = str(error)[:70]
    expect_equal("SQLSTATE, next statement", (sqlstate, next_result), ("08007" if is_unknown else "P0001", (1,)))


run_case(check_commit_error)
