"""ADD COLUMN aborts an open block that has updated the table, if the table has an UPDATE rule. No rule has changed.

Control: the table has no rule.
"""

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int, id int, is_closed boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE check_breaker() LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;
"""
RULE = "CREATE RULE audit AS ON UPDATE TO breaker DO ALSO SELECT trigger_transaction(check_breaker())"


def check_block(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA + ("" if case.is_control else RULE))
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, true)")
    try:
        with client.begin_transaction(timeout=10) as block:
            block.execute_sql("UPDATE breaker SET is_closed = false WHERE site = 0 AND id = 1")
            client.apply_definitions("ALTER TABLE breaker ADD COLUMN note text")
    except case.firmdb.AbortedError as error:
        raise PromiseBroken(str(error)) from None


run_case(check_block)
