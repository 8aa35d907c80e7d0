"""An error in the condition of a parallel rule does not abort the writer of a durable table.

Trigger: one statement sets the current of 300 lines to 0. A rule's condition divides by it.
Expected: the condition counts as false, and the UPDATE commits.
Got: each error takes one of the writer's 256 children, so it aborts with `limit_exceeded`.
Control: the current is 1, so the condition is false.
"""

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE line (site integer, id integer, volts bigint, amperes bigint, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE trip_line(p_id integer) LANGUAGE plpgsql AS $$
BEGIN DELETE FROM line WHERE site = 0 AND id = p_id; END $$;
CREATE RULE impedance AS ON UPDATE TO line WHERE NEW.volts / NEW.amperes < 10
DO ALSO SELECT trigger_transaction(trip_line(NEW.id));
"""


def check_writer(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO line VALUES " + ", ".join(f"(0, {index}, 1000, 5)" for index in range(300)))
    try:
        client.execute_sql("UPDATE line SET amperes = $1 WHERE site = 0", [int(case.is_control)])
    except case.firmdb.AbortedError as error:
        raise PromiseBroken(f"the writer aborted: {error}") from None


run_case(check_writer)
