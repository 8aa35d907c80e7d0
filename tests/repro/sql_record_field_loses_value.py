"""A record's field loses its value if another query of the procedure gives it another integer type.

Trigger: one branch selects an `integer` column into a record, and a later branch a `bigint`, such as a sum, under
the same name. Each pair of name and type has its own slot, and a reference uses the slot of the last query in the
text.
Expected: the stored amount is 70, as in PostgreSQL, or the procedure is rejected.
Got: it commits NULL.
Control: both queries give `bigint`.
"""

import harness

SCHEMA = """
CREATE TABLE feeder (site int, id int, load_kw int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE shed_order (site int, amount_kw bigint, PRIMARY KEY (site)) WITH (site_column = site);
"""
PROCEDURE = """
CREATE PROCEDURE order_shedding(feeder_id int) LANGUAGE plpgsql AS $$
DECLARE target record;
BEGIN
  IF feeder_id IS NOT NULL THEN
    SELECT load_kw{cast} INTO target FROM feeder WHERE site = 0 AND id = feeder_id;
  ELSE
    SELECT sum(load_kw) AS load_kw INTO target FROM feeder WHERE site = 0;
  END IF;
  INSERT INTO shed_order VALUES (0, target.load_kw);
END $$;
"""


def check_record(case: harness.Case) -> str | None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1, 70), (0, 2, 30)")
    try:
        client.apply_definitions(PROCEDURE.format(cast="::bigint" if case.is_control else ""))
    except case.firmdb.InvalidRequestError as error:
        return f"the procedure is rejected: {error}"
    client.call_procedure("order_shedding", [1])
    harness.expect_equal("amount_kw", client.execute_sql("SELECT amount_kw FROM shed_order").rows[0][0], 70)
    return None


harness.run_case(check_record)
