"""A single statement that waits for a lock during CREATE RULE bypasses the new rule.

A block holds a row's lock. An autocommit UPDATE of that row waits. CREATE RULE of an interlock returns, and 1 s later
the block writes a permit and commits. The UPDATE then sees that permit, and commits without the interlock.
Control: the UPDATE starts after the DDL.
"""

import time
import warnings
from concurrent.futures import ThreadPoolExecutor

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int, id int, is_closed boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE permit (site int, id int, is_granted boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE reject_closing() LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'the bay is earthed'; END $$;
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$
DECLARE may_close boolean;
BEGIN
  SELECT is_granted INTO may_close FROM permit WHERE site = 0 AND id = 1 FOR UPDATE;
  IF may_close THEN UPDATE breaker SET is_closed = true WHERE site = 0 AND id = 1; END IF;
END $$;
"""
RULE = """CREATE RULE interlock AS ON UPDATE TO breaker
DO ALSO SELECT trigger_transaction(reject_closing(), coupling => 'immediate')"""


def check_rule(case: Case) -> None:
    warnings.simplefilter("error")
    cluster = case.start_cluster(site_count=2, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, false)")
    client.execute_sql("INSERT INTO permit VALUES (0, 1, false)")
    with ThreadPoolExecutor() as executor:
        with client.begin_transaction(timeout=10, criticality=10) as block:
            block.execute_sql("SELECT * FROM permit WHERE site = 0 AND id = 1 FOR UPDATE")
            if case.is_control:
                client.apply_definitions(RULE)
            call = executor.submit(client.call_procedure, "close_breaker", [], timeout=10, criticality=5)
            time.sleep(0.3)
            if not case.is_control:
                client.apply_definitions(RULE)
            time.sleep(1)
            block.execute_sql("UPDATE permit SET is_granted = true WHERE site = 0 AND id = 1")
        error = call.exception()
    if client.execute_sql("SELECT is_closed FROM breaker").rows == [(True,)]:
        raise PromiseBroken("the call used a permit that was granted 1 s after CREATE RULE, and bypassed the interlock")
    assert error is not None


run_case(check_rule)
