"""A restart aborts only those pending firings that depend on a reading.

Trigger:  a committed writer has a pending child with 30 s left, and all replicas of its site restart, as in
          an upgrade, `firmdb up` after Ctrl-C, or any restart of a lone replica. There is no reading table.
Expected: the child commits after the restart, or else its contingency does.
Got:      both abort with `stale_reading`, so the committed parent's action never happens.
Control:  only the leader restarts.
"""

from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE breaker (site int, id int, state text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(target int) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET state = 'open' WHERE site = 0 AND id = target; END $$;
CREATE PROCEDURE isolate_line() LANGUAGE plpgsql AS $$
BEGIN
    CALL open_breaker(1);
    PERFORM trigger_transaction(open_breaker(2), coupling => 'sequential', contingency => open_breaker(3));
END $$;
"""


def check_restart(case: Case) -> str:
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, 'closed'), (0, 2, 'closed'), (0, 3, 'closed')", timeout=5)
    # The lock only keeps the child pending until the restart.
    holder = client.begin_transaction(timeout=30, criticality=15)
    holder.execute_sql("SELECT state FROM breaker WHERE site = 0 AND id = 2 FOR UPDATE")
    client.call_procedure("isolate_line", timeout=30)

    nodes = [cluster.find_leader(0)] if case.is_control else cluster.nodes
    cluster.kill_nodes(*nodes)
    cluster.start_nodes(*nodes)
    cluster.wait_until_healthy()
    holder.rollback()
    if not wait_until(lambda: [row[2] for row in client.scan_table("breaker")].count("open") == 2, 5):
        outcomes = client.execute_sql(
            "SELECT arguments, status, reason, message FROM firmdb_transactions WHERE procedure_name = 'open_breaker'",
            timeout=5,
        ).rows
        raise PromiseBroken(f"neither the child nor its contingency committed: {outcomes}")
    return "the child committed"


run_case(check_restart)
