"""A backup with many disarmed rules must restore.

Trigger:  a grid has one rule for each sensor, and 20,001 of them are disarmed. There is no fault.
Expected: `firmdb restore` succeeds, and the rules are disarmed.
Got:      the backup succeeds, but each restore fails: its own count of firmdb_rule_arming exceeds the limit of
          a key range.
Control:  19,000 of the rules are disarmed.
"""

from harness import Case, PromiseBroken, expect_equal, run_case

RULE_COUNT = 20_001
SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE trip (site int, line int, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE trip_line(s int, l int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trip VALUES (s, l); END $$;
CREATE ROLE feed;
"""


def check_restore(case: Case) -> None:
    source = case.start_cluster(site_count=1, replica_count=1)
    client = source.connect_client(request_timeout=60)
    client.apply_definitions(SCHEMA)
    for first_line in range(0, RULE_COUNT, 2000):
        client.apply_definitions(
            "".join(
                f"CREATE RULE overload_{line} AS ON UPDATE TO flow "
                f"WHERE NEW.site = 0 AND NEW.line = {line} AND NEW.mw > 1000 "
                "DO ALSO SELECT trigger_transaction(trip_line(NEW.site, NEW.line));"
                for line in range(first_line, min(first_line + 2000, RULE_COUNT))
            )
        )
    disarmed_count = 19_000 if case.is_control else RULE_COUNT
    for first_line in range(0, disarmed_count, 250):
        calls = "".join(
            f"CALL disarm_rule('overload_{line}');" for line in range(first_line, min(first_line + 250, disarmed_count))
        )
        client.execute_sql(f"DO $$ BEGIN {calls} END $$", timeout=30)
    client.close()
    backup_file = str(case.root / "grid.backup")
    source.run_command("backup", backup_file).check_returncode()
    source.close()

    target = case.start_cluster(site_count=1, replica_count=1)
    restore = target.run_command("restore", backup_file, timeout_seconds=300)
    if restore.returncode != 0:
        raise PromiseBroken(f"the restore of {disarmed_count} disarmed rules failed: {restore.stderr}")
    rows = (
        target.connect_client()
        .execute_sql("SELECT is_enabled, is_armed FROM firmdb_rules WHERE site = 0 AND name = 'overload_7'")
        .rows
    )
    expect_equal("is_enabled and is_armed", rows, [(True, False)])


run_case(check_restore)
