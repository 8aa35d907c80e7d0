"""A successful backup restores.

Trigger:  a table has CHECK (quota_mwh * 1000 >= used_kwh) on integers. A committed addition takes the quota
          to 2,200,000. As a guard, the CHECK is computed exactly, as docs/sql.md says.
Expected: the backup restores, or the UPDATE fails.
Got:      every restore fails with "integer out of range", because its INSERT computes the CHECK in 32 bits.
Control:  the quota reaches 2,100,000.
"""

from harness import Case, PromiseBroken, expect_equal, run_case


def check_restore(case: Case) -> str:
    source = case.start_cluster(site_count=1)
    client = source.connect_client()
    client.apply_definitions(
        "CREATE TABLE contract (site int PRIMARY KEY, quota_mwh int, used_kwh int, "
        "CHECK (quota_mwh * 1000 >= used_kwh)) WITH (site_column = site)"
    )
    client.execute_sql("INSERT INTO contract VALUES (0, 2000000, 0)", timeout=5)
    source.run_command(
        "sql",
        "-c",
        f"UPDATE contract SET quota_mwh = quota_mwh + {100000 if case.is_control else 200000} WHERE site = 0",
    )
    rows = list(client.scan_table("contract"))
    backup_file = str(case.root / "grid.backup")
    source.run_command("backup", backup_file).check_returncode()
    source.close()

    target = case.start_cluster(site_count=1)
    restore = target.run_command("restore", backup_file)
    if restore.returncode != 0:
        raise PromiseBroken(f"a successful backup of {rows} does not restore: {restore.stderr.strip()}")
    expect_equal("restored rows", list(target.connect_client().scan_table("contract")), rows)
    return "the backup restored"


run_case(check_restore)
