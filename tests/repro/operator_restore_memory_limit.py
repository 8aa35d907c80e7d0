"""A backup restores into a new cluster with the same cluster file.

Trigger:  transactions of criticality 15 have filled a site to over 85% of `row_memory_limit_bytes`, as
          docs/overload.md lets them.
Expected: the backup restores under the same limit.
Got:      every restore fails with `limit_exceeded`, because it inserts at criticality 0.
Control:  the site is half as full.
"""

from harness import Case, PromiseBroken, expect_equal, run_case

SETTINGS = "[engine]\nrow_memory_limit_bytes = 33554432\n"


def check_restore(case: Case) -> str:
    source = case.start_cluster(site_count=1, settings=SETTINGS)
    client = source.connect_client()
    client.apply_definitions(
        "CREATE TABLE event (site int, id int, detail text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    row_count = 0
    try:
        while row_count < (1000 if case.is_control else 4000):
            client.execute_sql(
                "INSERT INTO event VALUES (0, $1, $2)", [row_count, "x" * 16000], timeout=5, criticality=15
            )
            row_count += 1
    except case.firmdb.Error as error:
        print(f"full after {row_count} rows: {error}")
        row_count = row_count * 93 // 100
        client.execute_sql(
            "DELETE FROM event WHERE site = 0 AND id >= $1 AND id < $2", [row_count, row_count + 100], timeout=5
        )
        client.execute_sql("DELETE FROM event WHERE site = 0 AND id >= $1", [row_count], timeout=5)
    backup_file = str(case.root / "grid.backup")
    source.run_command("backup", backup_file).check_returncode()
    source.close()

    target = case.start_cluster(site_count=1, settings=SETTINGS)
    restore = target.run_command("restore", backup_file)
    if restore.returncode != 0:
        raise PromiseBroken(f"a successful backup does not restore: {restore.stderr.strip()}")
    expect_equal("restored row count", sum(1 for _ in target.connect_client().scan_table("event")), row_count)
    return "the backup restored"


run_case(check_restore)
