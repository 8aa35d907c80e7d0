"""A call with a locking read whose write waits for a lock bypasses a replaced procedure of a rule, or a new rule of its
child's table.

Trigger:  a block holds the lock of a row. A call reads another FOR UPDATE, and its write of the first waits for the
vote. The
          interlock's procedure is replaced, and the block ends 1 s later.
          `child`: the call's child closes the breaker, and the DDL creates the interlock's rule.
Expected: the call aborts with catalog_changed, or the interlock rejects the write.
Got:      the breaker, which was still open 1 s after the DDL, closes without the interlock.
Control:  the call starts after the DDL.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int, id int, is_closed boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE permit (site int, id int, is_used boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = true WHERE site = 0 AND id = 1; END $$;
CREATE PROCEDURE use_permit() LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM permit WHERE site = 0 AND id = 2 FOR UPDATE;
  IF FOUND THEN UPDATE permit SET is_used = true WHERE site = 0 AND id = 1; {action}; END IF;
END $$;
"""
CHECK = "CREATE OR REPLACE PROCEDURE check_bay() LANGUAGE plpgsql AS $$ BEGIN {}; END $$;"
REJECTING_CHECK = CHECK.format("RAISE EXCEPTION 'the bay is earthed'")
RULE = """CREATE RULE interlock AS ON UPDATE TO breaker
DO ALSO SELECT trigger_transaction(check_bay(), coupling => 'immediate');"""
QUERY = "SELECT is_closed FROM breaker WHERE site = 0 AND id = 1"


def check_interlock(case: Case) -> str:
    client = case.start_cluster(site_count=2, replica_count=1).connect_client()
    if "child" in case.arguments:
        schema, change = SCHEMA.format(action="PERFORM trigger_transaction(close_breaker())") + REJECTING_CHECK, RULE
    else:
        schema, change = SCHEMA.format(action="CALL close_breaker()") + CHECK.format("NULL") + RULE, REJECTING_CHECK
    client.apply_definitions(schema)
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, false)")
    client.execute_sql("INSERT INTO permit VALUES (0, 1, false), (0, 2, false)")
    with ThreadPoolExecutor() as executor:
        with client.begin_transaction(timeout=10, criticality=10) as lock_holder:
            lock_holder.execute_sql("SELECT * FROM permit WHERE site = 0 AND id = 1")
            if case.is_control:
                client.apply_definitions(change)
            call = executor.submit(client.call_procedure, "use_permit", [], timeout=10, criticality=5)
            time.sleep(0.3)
            if not case.is_control:
                assert not call.done(), call.exception()
                client.apply_definitions(change)
            time.sleep(1)
            assert client.execute_sql(QUERY).rows == [(False,)]
        error = call.exception()
    time.sleep(0.5)
    if client.execute_sql(QUERY).rows == [(True,)]:
        raise PromiseBroken("a call that committed over 1 s after the DDL closed the breaker without the interlock")
    return f"the call's error: {error}"


run_case(check_interlock)
