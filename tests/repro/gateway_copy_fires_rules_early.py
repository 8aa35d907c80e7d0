"""A durable table's rule fires after its statement has written all rows, and COPY in a block is one statement.

Trigger: COPY in a block loads 300 generators and then 300 loads that balance them. An `immediate` rule raises an
alarm if the table's sum is not zero.
Expected: no alarm.
Got: an alarm commits, for a state that the statement never left.
The control sends the same rows in one INSERT.
"""

import harness
import psycopg

SCHEMA = """
CREATE TABLE schedule (site int, id int, mw int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE alarm (site int PRIMARY KEY, imbalance bigint) WITH (site_column = site);
CREATE PROCEDURE check_balance() LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN
    SELECT sum(mw) INTO total FROM schedule WHERE site = 0;
    IF total <> 0 THEN INSERT INTO alarm VALUES (0, total); END IF;
END $$;
CREATE RULE balance AS ON INSERT TO schedule WHERE NEW.id = 0
    DO ALSO SELECT trigger_transaction(check_balance(), coupling => 'immediate')"""
ROWS = [(0, index, 10 if index < 300 else -10) for index in range(600)]


def check_rule(case):
    connection = psycopg.connect(case.start_cluster().start_gateway(), autocommit=True)
    connection.execute(SCHEMA)
    with connection.transaction():
        if case.is_control:
            connection.execute("INSERT INTO schedule VALUES " + ", ".join(map(str, ROWS)))
        else:
            with connection.cursor().copy("COPY schedule FROM STDIN") as copy:
                for row in ROWS:
                    copy.write_row(row)
    harness.expect_equal("alarms", connection.execute("SELECT imbalance FROM alarm").fetchall(), [])


harness.run_case(check_rule)
