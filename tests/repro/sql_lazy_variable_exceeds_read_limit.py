"""A procedure that reads one key and one range fails with "statement reads more than 4096 keys".

Trigger: a procedure that can write selects a limit by its full key, and uses it only in `IF ... RAISE` in a loop
over 4,200 rows. The variable stays symbolic, and each evaluation counts as another key read. A copy of FOUND does
the same.
Expected: the call commits, as it does in PostgreSQL.
Got: `limit_exceeded`. It works until the table grows past 4,096 rows.
Control: the same call in a transaction block, where no value is symbolic.
"""

import harness

SCHEMA = """
CREATE TABLE setting (site int PRIMARY KEY, max_kw float8, is_verified boolean) WITH (site_column = site);
CREATE TABLE feeder (site int, id int, load_kw float8, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE verify_loads() LANGUAGE plpgsql AS $$
DECLARE limit_kw float8; item record;
BEGIN
  SELECT max_kw INTO limit_kw FROM setting WHERE site = 0;
  FOR item IN SELECT * FROM feeder WHERE site = 0 LOOP
    IF item.load_kw > limit_kw THEN RAISE EXCEPTION 'feeder % is overloaded', item.id; END IF;
  END LOOP;
  UPDATE setting SET is_verified = true WHERE site = 0;
END $$;
"""


def check_call(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO setting VALUES (0, 100, false)")
    for first_id in range(0, 4200, 700):
        client.execute_sql(
            "INSERT INTO feeder VALUES " + ", ".join(f"(0, {first_id + index}, 5)" for index in range(700))
        )
    try:
        if case.is_control:
            with client.begin_transaction() as transaction:
                transaction.execute_sql("CALL verify_loads()")
        else:
            client.call_procedure("verify_loads", [])
    except case.firmdb.AbortedError as error:
        if error.reason == "limit_exceeded":
            raise harness.PromiseBroken(str(error)) from error
        raise


harness.run_case(check_call)
