"""Only an administrator, a role with ARM or one with EXECUTE on the calling procedure may disarm; never a triggered
transaction.

Trigger: a rule on a durable table has an `immediate` (or `deferred`) action that calls disarm_rule. A role with
only INSERT on that table writes a row.
Expected: the protection stays armed.
Got: it is disarmed in that role's name.
The control's action is `sequential`.
"""

import time

import harness
import psycopg

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw float8) WITH (site_column = site, time_column = at,
    valid_for = '1 s');
CREATE TABLE work_order (site int PRIMARY KEY) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE PROCEDURE prepare_work() LANGUAGE plpgsql AS $$ BEGIN CALL disarm_rule('overload'); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900 DO ALSO SELECT trigger_transaction(trip_line());
CREATE RULE new_work AS ON INSERT TO work_order DO ALSO SELECT trigger_transaction(prepare_work(), coupling => '{}');
CREATE ROLE clerk PASSWORD 'clerk';
GRANT INSERT ON work_order TO clerk"""


def check_arming(case):
    dsn = case.start_cluster().start_gateway()
    admin = psycopg.connect(dsn, autocommit=True)
    admin.execute(SCHEMA.format("sequential" if case.is_control else "immediate"))
    try:
        psycopg.connect(dsn, user="clerk", password="clerk", autocommit=True).execute(
            "INSERT INTO work_order VALUES (0)"
        )
    except psycopg.errors.InsufficientPrivilege as error:
        print(error)
    time.sleep(1)
    harness.expect_equal(
        "disarmed rules",
        admin.execute("SELECT name, role_name FROM firmdb_rule_arming WHERE site = 0 AND NOT is_armed").fetchall(),
        [],
    )


harness.run_case(check_arming)
