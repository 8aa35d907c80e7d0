"""docs/rules.md, Order of a sensor's firings: "A more critical one aborts a `once` rule's firing instead, and that rule
does not fire again in its episode".

Trigger: a `once` rule recloses when the voltage is normal, and waits for its synchronism check. The site's leader
fails. A later sample has an overcurrent, and its rule opens the breaker at criticality 15.
Expected: the breaker ends open, as in the previous release.
Got: the superseded reclosure fires again and closes the breaker during the overcurrent.
Control: the leader does not fail.
"""

import math
import time
from datetime import UTC, datetime

from checkers.rules_support import Feed, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE bay (site integer PRIMARY KEY, kv float8, amperes float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE angle (site integer PRIMARY KEY, degrees float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT degrees FROM angle WHERE site = 0) < 10 THEN UPDATE breaker SET is_closed = true WHERE site = 0; END IF;
END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_closed = false WHERE site = 0;
END $$;
CREATE RULE reclose AS ON UPDATE TO bay WHERE NEW.kv > 100 DO ALSO
    SELECT trigger_transaction(close_breaker(), repeat => 'once', criticality => 2);
CREATE RULE overcurrent AS ON UPDATE TO bay WHERE NEW.amperes > 2000 DO ALSO
    SELECT trigger_transaction(open_breaker(), deadline => '300ms', criticality => 15);
"""
OUTCOMES_QUERY = "SELECT procedure_name, status, reason FROM firmdb_transactions WHERE procedure_name LIKE '%breaker' "


def check_order(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=3)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, true)")
    leader = cluster.find_leader(0)
    client.publish_readings("angle", [(0, math.nan, datetime.now(UTC))])
    feed = Feed(case, client, "bay", [(0, 110.0, 500.0)])
    time.sleep(0.3)
    if not case.is_control:
        cluster.kill_nodes(leader)
    time.sleep(1)
    feed.rows = [(0, 105.0, 3000.0)]
    time.sleep(0.6)
    Feed(case, client, "angle", [(0, 1.0)])
    time.sleep(3)
    outcomes = query_rows(case, client, OUTCOMES_QUERY + "ORDER BY decided_at")
    if query_rows(case, client, "SELECT is_closed FROM breaker") != [(False,)]:
        raise PromiseBroken(f"the breaker is closed 3 s into the overcurrent, after {outcomes}")
    return str(outcomes)


run_case(check_order)
