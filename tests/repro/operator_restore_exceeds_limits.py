"""A successful backup restores.

Trigger:  by default, ADD COLUMN with a default takes one stored row past 64 KiB. With the argument `rules`,
          ENABLE RULE takes a table to 1,001 enabled rules that fix no key, which only CREATE RULE refuses.
          With `steps`, a CHECK has a list of 3,000 values, which is too much work for a restore's 512 rows at once.
Expected: the DDL fails, or the backup restores.
Got:      the DDL and the backup succeed, and every restore fails with a limit, leaving a partial cluster.
Control:  the row, the rule count or the work stays within its limit.
"""

from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = """CREATE TABLE report (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE do_nothing() LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;"""


def format_rule(index: int) -> str:
    return f"CREATE RULE rule_{index} AS ON DELETE TO report DO ALSO SELECT trigger_transaction(do_nothing());"


def check_restore(case: Case) -> str:
    source = case.start_cluster(site_count=1)
    client = source.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO report VALUES (0, 1, 'short'), (0, 2, $1)", ["x" * 65000], timeout=5)
    if case.arguments == ["rules"]:
        client.apply_definitions("".join(map(format_rule, range(999 if case.is_control else 1000))))
        client.apply_definitions("ALTER TABLE report DISABLE RULE rule_0;" + format_rule(1000))
        trigger = "ALTER TABLE report ENABLE RULE rule_0"
    elif case.arguments == ["steps"]:
        codes = range(300 if case.is_control else 3000)
        client.apply_definitions(
            f"CREATE TABLE asset (site int, code int CHECK (code IN {tuple(codes)}), "
            "PRIMARY KEY (site, code)) WITH (site_column = site)"
        )
        for first in codes[::10]:
            client.execute_sql(
                "INSERT INTO asset VALUES " + ", ".join(f"(0, {first + index})" for index in range(10)), timeout=5
            )
        trigger = None
    else:
        trigger = f"ALTER TABLE report ADD COLUMN footer text DEFAULT '{'y' * (9 if case.is_control else 900)}'"
    if trigger and (result := source.run_command("sql", "-c", trigger)).returncode != 0 and not case.is_control:
        return f"the DDL failed: {result.stderr.strip()}"
    backup_file = str(case.root / "grid.backup")
    source.run_command("backup", backup_file).check_returncode()
    source.close()

    target = case.start_cluster(site_count=1)
    restore = target.run_command("restore", backup_file)
    if restore.returncode != 0:
        raise PromiseBroken(f"a successful backup does not restore: {restore.stderr.strip()}")
    expect_equal("restored keys", [row[1] for row in target.connect_client().scan_table("report")], [1, 2])
    return "the backup restored"


run_case(check_restore)
