"""A procedure reports the error of a statement that it never reaches.

Trigger: two lock-free guards of one call fail, and the first is an existence test, spans sites, or is at a site
whose vote arrives later. Here the account does not exist, and the reserve is too small as well.
Expected: `unknown account`, the first error in program order, as in PostgreSQL and in a transaction block.
Got: the CHECK violation of the second statement, with another exception class and SQLSTATE.
Control: the same call in a transaction block, which uses no guards.
"""

import harness

SCHEMA = """
CREATE TABLE account (site int, id int, balance int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE reserve (site int PRIMARY KEY, amount int CHECK (amount >= 0)) WITH (site_column = site);
CREATE PROCEDURE grant_credit(account_id int, credit int) LANGUAGE plpgsql AS $$
BEGIN
  UPDATE account SET balance = balance + credit WHERE site = 0 AND id = account_id;
  IF NOT FOUND THEN RAISE EXCEPTION 'unknown account'; END IF;
  UPDATE reserve SET amount = amount - credit WHERE site = 0;
END $$;
"""


def check_error(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO reserve VALUES (0, 10)")
    message = "committed"
    try:
        if case.is_control:
            with client.begin_transaction() as transaction:
                transaction.execute_sql("CALL grant_credit(7, 50)")
        else:
            client.call_procedure("grant_credit", [7, 50])
    except case.firmdb.AbortedError as error:
        message = str(error)
    if "unknown account" not in message:
        raise harness.PromiseBroken(f"expected 'unknown account', got {message!r}")


harness.run_case(check_error)
