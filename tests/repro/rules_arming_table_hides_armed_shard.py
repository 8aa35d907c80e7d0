"""docs/lost-sites.md: `firmdb_rule_arming` has each rule's latest change at a site, and "a site that has adopted the
change starts no firing of a disarmed rule". docs/shards.md: a site has confirmed a disarming once all its shards have.

Trigger: a site's second shard is cut off from the other nodes, but not from its sensors. The rule is disarmed.
Expected: firmdb_rule_arming does not show that site as disarmed, or the query fails, as for firmdb_rules.
Got: it shows the site as disarmed, and the rule then trips a line at the second shard.
Control: no cut.
"""

import time
from datetime import UTC, datetime

import support
from checkers.leads_support import query_rows
from harness import Case, PromiseBroken, run_case, wait_until

SITES = 'name = "repro"\n[[sites]]\nshards = [[":7400"], [":7401"]]\n[process]\npin_leaders = false\n'
SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, shard_column = line, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer, line integer, is_closed boolean, PRIMARY KEY (site, line))
    WITH (site_column = site, shard_column = line);
CREATE PROCEDURE open_breaker(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 0 AND line = p_line; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(open_breaker(NEW.line));
"""
LINES = range(0, 2000, 101)


def check_arming(case: Case) -> str:
    cluster = case.create_cluster(site_count=1, replica_count=1)
    cluster.file.write_text(SITES + support.LONG_TIMEOUTS)
    cluster.run_command("credentials", "init").check_returncode()
    cluster.start_nodes((0, 0))
    cluster.spawn_command("0-1.0", "node", "--node", "0-1.0")
    assert wait_until(lambda: [node.get("role") for node in support.get_status(cluster)["nodes"]] == ["leader"] * 2, 60)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES " + ", ".join(f"(0, {line}, true)" for line in LINES))
    if not case.is_control:
        # The harness's port of node (1, 0) is that of the second shard.
        cluster.cut_links([(0, 0)], [(1, 0)])
    time.sleep(1)
    result = client.execute_sql("CALL disarm_rule('overload')", home_shard=0)
    statement = "SELECT is_armed FROM firmdb_rule_arming WHERE site = 0 AND name = 'overload'"
    try:
        rows = client.execute_sql(statement, home_shard=0).rows
    except case.firmdb.Error as error:
        assert not case.is_control, error
        return f"the query failed: {error}"
    client.publish_readings("flow", [(0, line, 1200.0, datetime.now(UTC)) for line in LINES])
    time.sleep(1)
    cluster.repair_links()
    time.sleep(1)
    trip_count = query_rows(case, client, "SELECT count(*) FROM breaker WHERE NOT is_closed")[0][0]
    summary = f"is_armed was {rows}, the call skipped {result.skipped_sites}, and {trip_count} lines tripped afterwards"
    if rows == [(False,)] and trip_count > 0:
        raise PromiseBroken(summary)
    return summary


run_case(check_arming)
