"""The child of a call that waited during CREATE RULE bypasses the new rule.

Trigger:  a block holds a permit's lock, and a call waits for it. CREATE RULE of an interlock returns, and 1 s later the
          block grants the permit. The call sees that permit, and triggers a child that closes the breaker.
          `procedure`: the rule exists, the DDL replaces its procedure, and the call closes the breaker itself.
Expected: the call aborts with catalog_changed, as a block would, or the interlock rejects the write.
Got:      the breaker closes without the interlock.
Control:  the call starts after the DDL.
"""

import time
import warnings
from concurrent.futures import ThreadPoolExecutor

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int, id int, is_closed boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE permit (site int, id int, is_granted boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = true WHERE site = 0 AND id = 1; END $$;
CREATE PROCEDURE check_permit() LANGUAGE plpgsql AS $$
DECLARE may_close boolean;
BEGIN
  SELECT is_granted INTO may_close FROM permit WHERE site = 0 AND id = 1 FOR UPDATE;
  IF may_close THEN {action}; END IF;
END $$;
"""
CHECK = "CREATE OR REPLACE PROCEDURE check_bay() LANGUAGE plpgsql AS $$ BEGIN {}; END $$;"
REJECTING_CHECK = CHECK.format("RAISE EXCEPTION 'the bay is earthed'")
RULE = """CREATE RULE interlock AS ON UPDATE TO breaker
DO ALSO SELECT trigger_transaction(check_bay(), coupling => 'immediate');"""


def check_rule(case: Case) -> None:
    warnings.simplefilter("error")
    client = case.start_cluster(site_count=2, replica_count=1).connect_client()
    if "procedure" in case.arguments:
        schema, change = SCHEMA.format(action="CALL close_breaker()") + CHECK.format("NULL") + RULE, REJECTING_CHECK
    else:
        schema, change = SCHEMA.format(action="PERFORM trigger_transaction(close_breaker())") + REJECTING_CHECK, RULE
    client.apply_definitions(schema)
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, false)")
    client.execute_sql("INSERT INTO permit VALUES (0, 1, false)")
    with ThreadPoolExecutor() as executor, client.begin_transaction(timeout=10, criticality=10) as block:
        block.execute_sql("SELECT * FROM permit WHERE site = 0 AND id = 1 FOR UPDATE")
        if case.is_control:
            client.apply_definitions(change)
        executor.submit(client.call_procedure, "check_permit", [], timeout=10, criticality=5)
        time.sleep(0.3)
        if not case.is_control:
            client.apply_definitions(change)
        time.sleep(1)
        block.execute_sql("UPDATE permit SET is_granted = true WHERE site = 0 AND id = 1")
    time.sleep(0.5)
    if client.execute_sql("SELECT is_closed FROM breaker").rows == [(True,)]:
        raise PromiseBroken("a permit that was granted 1 s after the DDL closed the breaker without the interlock")


run_case(check_rule)
