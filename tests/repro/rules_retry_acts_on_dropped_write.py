"""A retried child acts on what its parent committed, and not on a write that a recheck dropped.

Trigger: the action stores an order under the next free number and triggers its execution at site 2, which is cut off
at the first sample. An operator then stores a draft order under the next number, and the link is repaired.
With the argument `event_time`, the order's key is event_time(), and there is no operator.
Expected: order 1, which the action committed, is executed.
Got: the recheck derives number 3 (or the new event time), its INSERT is dropped, and the child is fired with that key.
It finds no order and commits, which satisfies the episode. Order 1 is never executed, although the overload lasts.
Control: no cut.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE shed_order (site integer, id {key_type}, kw bigint NOT NULL, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_kw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE execute_order(p_id {key_type}) LANGUAGE plpgsql AS $$
DECLARE order_kw bigint;
BEGIN
    SELECT kw INTO order_kw FROM shed_order WHERE site = 0 AND id = p_id;
    IF FOUND THEN UPDATE relief SET shed_kw = shed_kw + order_kw WHERE site = 2; END IF;
END $$;
CREATE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
DECLARE order_id {key_type};
BEGIN
    order_id := {key};
    INSERT INTO shed_order VALUES (0, order_id, 100);
    PERFORM trigger_transaction(execute_order(order_id), coupling => 'sequential');
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), deadline => '500ms');
"""
NEXT_NUMBER = "(SELECT coalesce(max(id), 0) + 1 FROM shed_order WHERE site = 0)"


def check_order(case: Case) -> None:
    uses_event_time = "event_time" in case.arguments
    cluster = case.start_cluster()
    client = cluster.connect_client()
    key_type, key = ("timestamptz", "event_time()") if uses_event_time else ("bigint", NEXT_NUMBER)
    client.apply_definitions(SCHEMA.format(key_type=key_type, key=key))
    client.execute_sql("INSERT INTO relief VALUES (2, 0)")
    if not case.is_control:
        cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
    time.sleep(1)
    if not uses_event_time:
        client.execute_sql("INSERT INTO shed_order VALUES (0, 2, 7)")
    cluster.repair_links()
    time.sleep(1)
    for _ in range(8):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.3)
    [(shed_kw,)] = client.execute_sql("SELECT shed_kw FROM relief").rows
    if shed_kw != 100:
        orders = client.execute_sql("SELECT id::text, kw FROM shed_order").rows
        children = client.execute_sql(
            "SELECT status, reason FROM firmdb_transactions WHERE procedure_name = 'execute_order'"
        ).rows
        raise PromiseBroken(f"shed {shed_kw} kW instead of 100; orders {orders}; children {children}")


run_case(check_order)
