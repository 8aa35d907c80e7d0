"""A call that reads and writes bypasses a new rule if its write, rather than its read, waits for a lock.

Trigger:  a block holds the lock of a breaker. A call reads a permit, and its UPDATE of that breaker waits for the vote.
          CREATE RULE of an interlock returns, and the block ends 1 s later.
Expected: the call aborts with catalog_changed, or the interlock rejects it.
Got:      the breaker, which was still open 1 s after CREATE RULE, closes without the interlock.
Control:  the call also reads the breaker FOR UPDATE, so that it waits before it has executed.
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
BEGIN
  {locking_read}
  IF EXISTS (SELECT FROM permit WHERE site = 0 AND id = 1 AND is_granted) THEN
    UPDATE breaker SET is_closed = true WHERE site = 0 AND id = 1;
  END IF;
END $$;
"""
LOCKING_READ = "PERFORM FROM breaker WHERE site = 0 AND id = 1 FOR UPDATE;"
RULE = """CREATE RULE interlock AS ON UPDATE TO breaker
DO ALSO SELECT trigger_transaction(reject_closing(), coupling => 'immediate')"""
QUERY = "SELECT is_closed FROM breaker WHERE site = 0 AND id = 1"


def check_rule(case: Case) -> None:
    warnings.simplefilter("error")
    client = case.start_cluster(site_count=2, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA.format(locking_read=LOCKING_READ if case.is_control else ""))
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, false)")
    client.execute_sql("INSERT INTO permit VALUES (0, 1, true)")
    with ThreadPoolExecutor() as executor:
        with client.begin_transaction(timeout=10, criticality=10) as block:
            block.execute_sql(QUERY)
            call = executor.submit(client.call_procedure, "close_breaker", [], timeout=10, criticality=5)
            time.sleep(0.3)
            assert not call.done()
            client.apply_definitions(RULE)
            time.sleep(1)
            assert client.execute_sql(QUERY).rows == [(False,)]
        error = call.exception()
    if client.execute_sql(QUERY).rows == [(True,)]:
        raise PromiseBroken("the call committed over 1 s after CREATE RULE, and bypassed the interlock")
    assert error is not None


run_case(check_rule)
