"""A restore brings back the rules, and `arm_rule` ends a disarming.

Trigger:  a rule is disarmed during a backup. After the restore, a role with ARM calls `arm_rule`.
Expected: the rule fires again, or the call fails.
Got:      the call commits and `firmdb_rules.is_armed` is true, but the rule never fires: it was restored
          as disabled, which that role cannot change.
Control:  the rule is not disarmed.
"""

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE alarm (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE action (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(breaker int) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO action VALUES (0, breaker); END $$;
CREATE RULE trip AS ON INSERT TO alarm
    DO ALSO SELECT trigger_transaction(open_breaker(NEW.id), coupling => 'immediate');
CREATE ROLE dispatcher;
GRANT ARM ON alarm TO dispatcher;
"""


def check_restore(case: Case) -> str:
    source = case.start_cluster(site_count=1)
    client = source.connect_client()
    client.apply_definitions(SCHEMA)
    if not case.is_control:
        client.execute_sql("CALL disarm_rule('trip')", timeout=5)
    backup_file = str(case.root / "grid.backup")
    source.run_command("backup", backup_file).check_returncode()
    source.close()

    target = case.start_cluster(site_count=1)
    target.run_command("restore", backup_file).check_returncode()
    target.run_command("credentials", "issue", "--role", "dispatcher").check_returncode()
    try:
        target.connect_client(role="dispatcher").execute_sql("CALL arm_rule('trip')", timeout=5)
    except case.firmdb.InvalidRequestError as error:
        return f"arm_rule failed: {error}"
    client = target.connect_client()
    client.execute_sql("INSERT INTO alarm VALUES (0, 7)", timeout=5)
    expect_equal("actions after arm_rule committed", list(client.scan_table("action")), [(0, 7)])
    return "the rule fired"


run_case(check_restore)
