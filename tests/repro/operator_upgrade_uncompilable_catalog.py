"""With all nodes stopped first, an upgrade migrates data format 2 with every commit.

Needs $FIRMDB_OLD_BUILD, a build of commit 5550092.
Trigger:  one definition that the old build accepts, and that collides with a new system table or column.
          By default, a procedure reads `firmdb_rules` and has a parameter `is_armed`, which is now a
          column there. The argument `star` uses `SELECT * INTO` on that table instead, and `table` a
          user's table named `firmdb_events`.
Expected: the new build serves the rows, or it leaves the directories so that the old build does.
Got:      the new build migrates the directories, but the catalog does not compile, so it answers no query,
          DDL or backup. The old build then refuses the directories. The old backup does not restore either.
Control:  without that definition.
"""

import os
from pathlib import Path

from harness import Case, Cluster, PromiseBroken, run_case, wait_until

SCHEMA = "CREATE TABLE account (site int, id int, balance int, PRIMARY KEY (site, id)) WITH (site_column = site);"
TRIGGERS = {
    "parameter": """
        CREATE PROCEDURE count_rules(is_armed boolean, OUT total bigint) LANGUAGE plpgsql AS $$
        BEGIN SELECT count(*) INTO total FROM firmdb_rules WHERE site = 0 AND is_enabled = is_armed; END $$;""",
    "star": """
        CREATE PROCEDURE count_rules(OUT total bigint) LANGUAGE plpgsql AS $$
        DECLARE s int; n text; t text; e text; p text; b boolean; d interval; w text;
        BEGIN SELECT * INTO s, n, t, e, p, b, total, d, w FROM firmdb_rules LIMIT 1; END $$;""",
    "table": "CREATE TABLE firmdb_events (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);",
}


def can_read_balance(cluster: Cluster) -> bool:
    return "4711" in cluster.run_command("sql", "--csv", "-c", "SELECT balance FROM account").stdout


def check_upgrade(case: Case) -> str:
    old_build = Path(os.environ["FIRMDB_OLD_BUILD"])
    cluster = case.create_cluster(site_count=1)
    cluster.build = old_build
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    trigger = "" if case.is_control else TRIGGERS[case.arguments[0] if case.arguments else "parameter"]
    cluster.run_command(
        "sql", "-c", SCHEMA + trigger, "-c", "INSERT INTO account VALUES (0, 1, 4711)"
    ).check_returncode()
    cluster.kill_nodes(*cluster.nodes, signal_number=15)

    cluster.build = case.build
    cluster.start_nodes(*cluster.nodes)
    if wait_until(lambda: can_read_balance(cluster), 8):
        return "the new build serves the rows"
    status = cluster.run_command("status").stdout
    repair = cluster.run_command("sql", "-c", "DROP PROCEDURE IF EXISTS count_rules")
    if repair.returncode == 0 and can_read_balance(cluster):
        return "the new build serves the rows once the definition is dropped"
    cluster.kill_nodes(*cluster.nodes)

    cluster.build = old_build
    cluster.start_nodes(*cluster.nodes)
    if not wait_until(cluster.get_exited_nodes, 3) and wait_until(lambda: can_read_balance(cluster), 8):
        return "the old build still serves the rows"
    raise PromiseBroken(
        f"neither build serves the data.\n{status}DROP PROCEDURE: {repair.stderr.strip()}\n"
        f"old build: {cluster.read_log((0, 0)).splitlines()[-1]}"
    )


run_case(check_upgrade)
