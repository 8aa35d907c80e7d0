"""A call whose only read is a guard bypasses a new rule, although the guard passes by a write from after CREATE RULE.

Trigger:  a block holds the lock of a breaker. A call checks a reserve of 0 MW with IF ... RAISE, closes that breaker,
          and waits. CREATE RULE of an interlock returns, and 1 s later a client raises the reserve.
          `inserted_row`: the call has no guard and waits for another row, and the breaker is inserted after the DDL.
Expected: the call aborts with catalog_changed, or the interlock rejects it. Before the DDL, its guard would have
failed.
Got:      the breaker closes without the interlock, which no serial order explains.
Control:  the call also reads the locked row FOR UPDATE.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int, id int, is_closed boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE reserve (site int, id int, mw bigint NOT NULL, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE reject_closing() LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'the bay is earthed'; END $$;
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$
DECLARE total_mw bigint;
BEGIN
  {locking_read}
  {first_step}
  UPDATE breaker SET is_closed = true WHERE site = 0 AND id = 1;
END $$;
"""
LOCKING_READ = "PERFORM FROM {} WHERE site = 0 AND id = 1 FOR UPDATE;"
GUARD = """SELECT sum(mw) INTO total_mw FROM reserve WHERE (site, id) IN ((0, 1), (1, 1));
  IF total_mw < 10 THEN RAISE EXCEPTION 'no reserve'; END IF;"""
RAISE_RESERVE = "UPDATE reserve SET mw = 100 WHERE site = 0 AND id = 1"
INSERT_BREAKER = "INSERT INTO breaker VALUES (0, 1, false)"
RULE = """CREATE RULE interlock AS ON UPDATE TO breaker
DO ALSO SELECT trigger_transaction(reject_closing(), coupling => 'immediate')"""


def check_interlock(case: Case) -> str:
    client = case.start_cluster(site_count=2, replica_count=1).connect_client()
    is_inserted_later = "inserted_row" in case.arguments
    locked_table = "reserve" if is_inserted_later else "breaker"
    locking_read = LOCKING_READ.format(locked_table) if case.is_control else ""
    first_step = RAISE_RESERVE + ";" if is_inserted_later else GUARD
    client.apply_definitions(SCHEMA.format(locking_read=locking_read, first_step=first_step))
    if not is_inserted_later:
        client.execute_sql(INSERT_BREAKER)
    client.execute_sql("INSERT INTO reserve VALUES (0, 1, 0), (1, 1, 0)")
    with ThreadPoolExecutor() as executor:
        with client.begin_transaction(timeout=10, criticality=10) as block:
            block.execute_sql(f"SELECT * FROM {locked_table} WHERE site = 0 AND id = 1")
            call = executor.submit(client.call_procedure, "close_breaker", [], timeout=10, criticality=5)
            time.sleep(0.3)
            assert not call.done(), call.exception()
            client.apply_definitions(RULE)
            time.sleep(1)
            client.execute_sql(INSERT_BREAKER if is_inserted_later else RAISE_RESERVE)
        error = call.exception()
    if client.execute_sql("SELECT is_closed FROM breaker").rows == [(True,)]:
        raise PromiseBroken("a call that depends on a write 1 s after CREATE RULE closed the breaker unchecked")
    return f"the call's error: {error}"


run_case(check_interlock)
