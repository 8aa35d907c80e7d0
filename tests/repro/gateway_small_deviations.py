"""Four small deviations. Each case has an equivalent spelling as its control.

Expected: PostgreSQL's result, or an error where the case accepts one.
Got: ALTER ROLE ... NOSUPERUSER resets max_criticality; a DO block casts text to timestamptz in UTC without an
error; pg_catalog compares a boolean with 't' as false; DEALLOCATE in a query of several statements is an error.
"""

import harness
import psycopg


def rotate_password(admin, dsn, is_control):
    admin.execute("CREATE ROLE relay PASSWORD 'old'; ALTER ROLE relay SET max_criticality = 9")
    admin.execute(f"ALTER ROLE relay LOGIN {'' if is_control else 'NOSUPERUSER'} PASSWORD 'new'")
    relay = psycopg.connect(dsn, user="relay", password="new", options="-c criticality=9")
    return relay.execute("SELECT current_criticality()").fetchone()[0], 9


def cast_into_record(admin, dsn, is_control):
    admin.execute("CREATE TABLE event (site int PRIMARY KEY, at timestamptz, label text) WITH (site_column = site)")
    admin.execute("INSERT INTO event VALUES (0, NULL, '2025-03-04 10:00')")
    try:
        psycopg.connect(dsn, autocommit=True, options="-c timezone=Europe/Berlin").execute(
            f"DO $$ DECLARE r record; BEGIN SELECT * INTO r FROM event; r.at := r.label{'::timestamptz' * is_control};"
            "UPDATE event SET at = r.at; END $$"
        )
    except psycopg.DataError:
        return None, None
    return admin.execute("SELECT at::text FROM event").fetchone()[0], "2025-03-04 09:00:00+00"


def compare_catalog_boolean(admin, _dsn, is_control):
    query = "SELECT count(*) FROM pg_attribute WHERE attnotnull"
    try:
        count = admin.execute(query + (" = true" if is_control else " = 't'")).fetchone()[0]
    except psycopg.Error:
        return None, None
    return count, admin.execute(query).fetchone()[0]


def deallocate_in_script(admin, _dsn, is_control):
    statements = ["SAVEPOINT s", "DEALLOCATE ALL", "RELEASE s"]
    with admin.transaction():
        for text in statements if is_control else [";".join(statements)]:
            admin.execute(text)
    return None, None


def check_cases(case):
    dsn = case.start_cluster().start_gateway()
    wrong_count = 0
    for run in rotate_password, cast_into_record, compare_catalog_boolean, deallocate_in_script:
        try:
            actual, expected = run(psycopg.connect(dsn, autocommit=True), dsn, case.is_control)
        except (psycopg.ProgrammingError, psycopg.NotSupportedError) as error:
            actual, expected = error.diag.message_primary, "success"
        if actual != expected:
            wrong_count += 1
            print(f"{run.__name__}: expected {expected!r}, got {actual!r}")
    harness.expect_equal("deviations", wrong_count, 0)


harness.run_case(check_cases)
