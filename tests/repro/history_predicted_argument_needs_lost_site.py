"""docs/transactions.md, Speculative guards: a wrong prediction only restarts the transaction. If the attempt
"would fail, it reads the rows of its conditions at a snapshot and runs again".

Trigger: each update of a feeder's load also updates the total of its supplying site, through a deferred rule without a
condition. The feeder is switched from site 1 to site 0 by a client of another site, and site 1 stops. A shed then
lowers the load five times, in the documented form `UPDATE ... AND kw >= n; IF NOT FOUND THEN RAISE`.
Expected: all five commit, because they use only site 0.
Got: all are refused with "site 1 is unreachable", for the whole outage. Home predicts the rule's
argument from its last value, and does not treat that attempt as speculative.
Control: the shed does not test FOUND, so the row's existence is a predicted condition of the rule.
"""

import time

import support
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE feeder (site int, id int, kw int NOT NULL, supply_site int NOT NULL, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE supply (site int PRIMARY KEY, change_count int NOT NULL) WITH (site_column = site);
CREATE PROCEDURE count_change(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE supply SET change_count = change_count + 1 WHERE site = p_site;
END $$;
CREATE RULE load_change AS ON UPDATE TO feeder
    DO ALSO SELECT trigger_transaction(count_change(NEW.supply_site), coupling => 'deferred');
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET kw = kw - 10 WHERE site = 0 AND id = 0 %s;
END $$;
"""
GUARD = "AND kw >= 10; IF NOT FOUND THEN RAISE EXCEPTION 'the feeder has no load'; END IF"
CALL_COUNT = 5


def check_sheds(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1, settings=support.LONG_TIMEOUTS)
    client, operator = cluster.connect_client(0), cluster.connect_client(2)
    client.apply_definitions(SCHEMA % ("" if case.is_control else GUARD))
    client.execute_sql("INSERT INTO supply VALUES (0, 0), (1, 0)")
    client.execute_sql("INSERT INTO feeder VALUES (0, 0, 1000, 1)")
    client.call_procedure("shed_load")
    time.sleep(0.5)
    operator.execute_sql("UPDATE feeder SET supply_site = 0 WHERE site = 0 AND id = 0")
    cluster.kill_nodes((1, 0))
    time.sleep(2)
    errors = []
    for _ in range(CALL_COUNT):
        try:
            client.call_procedure("shed_load", timeout=1, criticality=15)
        except case.firmdb.Error as error:
            errors.append(str(error))
    if errors:
        raise PromiseBroken(f"{len(errors)} of {CALL_COUNT} sheds that use only site 0 failed: {errors[0]}")
    return f"all {CALL_COUNT} sheds committed"


if __name__ == "__main__":
    run_case(check_sheds)
