"""A backup has every commit acknowledged before it started, and each transaction wholly or not at all.

Trigger:  site 2 is cut from the other sites, while clients reach all sites. One transaction at site 2
          records a work permit and disarms one rule, and another arms a second rule. Then `firmdb backup` runs.
Expected: the backup fails, or after its restore the first rule does not fire and the second does.
Got:      it exits with 0 and has the permit's row, but the disarmed rule fires and the armed one is disabled.
Control:  no link is cut.
"""

import time

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE alarm (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE permit (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE action (site int, name text, PRIMARY KEY (site, name)) WITH (site_column = site);
CREATE PROCEDURE record_action(rule_name text) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO action VALUES (0, rule_name); END $$;
CREATE RULE reclose AS ON INSERT TO alarm
    DO ALSO SELECT trigger_transaction(record_action('reclose'), coupling => 'immediate');
CREATE RULE trip AS ON INSERT TO alarm
    DO ALSO SELECT trigger_transaction(record_action('trip'), coupling => 'immediate');
"""


def check_backup(case: Case) -> str:
    source = case.start_cluster()
    client = source.connect_client(2)
    client.apply_definitions(SCHEMA)
    client.execute_sql("CALL disarm_rule('trip')", timeout=5)
    time.sleep(1)
    if not case.is_control:
        source.cut_links(source.get_site_nodes(2), source.get_site_nodes(0) + source.get_site_nodes(1))
    client.execute_sql("DO $$ BEGIN INSERT INTO permit VALUES (2, 1); CALL disarm_rule('reclose'); END $$", timeout=5)
    client.execute_sql("CALL arm_rule('trip')", timeout=5)
    time.sleep(1)
    backup_file = str(case.root / "grid.backup")
    backup = source.run_command("backup", backup_file)
    if backup.returncode != 0 and not case.is_control:
        return f"the backup failed: {backup.stderr.strip()}"
    backup.check_returncode()
    source.repair_links()
    source.close()

    target = case.start_cluster()
    target.run_command("restore", backup_file).check_returncode()
    client = target.connect_client()
    expect_equal("restored permits", list(client.scan_table("permit")), [(2, 1)])
    client.execute_sql("INSERT INTO alarm VALUES (0, 1)", timeout=5)
    expect_equal("rules that fired after the restore", [row[1] for row in client.scan_table("action")], ["trip"])
    return "only the armed rule fired"


run_case(check_backup)
