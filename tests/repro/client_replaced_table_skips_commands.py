"""A cursor of a role that is no administrator skips unacknowledged records, without a gap, after a migration.

One atomic script drops the object, creates it again and repeats the GRANT, so the role never lacks the privilege.
The default form replaces a table and follows changes. With the argument `procedure`, it replaces a procedure
and follows outcomes. Control: the migration is ADD COLUMN, or CREATE OR REPLACE PROCEDURE.
"""

import time

from harness import Case, expect_equal, run_case

TABLE = """CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
GRANT SELECT ON command TO actuator;"""
PROCEDURE = """CREATE OR REPLACE PROCEDURE send_trip(breaker_id int) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command (site, id) VALUES (0, breaker_id); END $$;
GRANT EXECUTE ON PROCEDURE send_trip TO actuator;"""


def check_cursor(case: Case) -> None:
    follows_outcomes = "procedure" in case.arguments
    cluster = case.start_cluster(site_count=1, replica_count=3)
    admin = cluster.connect_client()
    admin.apply_definitions("CREATE ROLE actuator;" + TABLE + PROCEDURE)
    cluster.run_command("credentials", "issue", "--role", "actuator").check_returncode()
    actuator = cluster.connect_client(role="actuator")
    follow_stream = actuator.follow_outcomes if follows_outcomes else actuator.follow_changes
    follow_stream(cursor="bay").close()

    transaction_ids = [admin.call_procedure("send_trip", [number]).transaction_id for number in (1, 2)]
    if follows_outcomes:
        admin.apply_definitions(("" if case.is_control else "DROP PROCEDURE send_trip;") + PROCEDURE)
    elif case.is_control:
        admin.apply_definitions("ALTER TABLE command ADD COLUMN cause text")
    else:
        admin.apply_definitions("DROP TABLE command;" + TABLE)
    transaction_ids.append(admin.call_procedure("send_trip", [3]).transaction_id)
    time.sleep(0.5)

    received_ids = []
    with follow_stream(cursor="bay", raise_on_silence=False) as stream:
        try:
            while record := stream.read_record(1):
                received_ids.append(record.transaction_id)
        except case.firmdb.StreamGapError:
            return
    expect_equal("delivered records, without a gap", [id in received_ids for id in transaction_ids], [True] * 3)


run_case(check_cursor)
