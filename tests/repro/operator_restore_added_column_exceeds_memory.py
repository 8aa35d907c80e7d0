"""A backup does not restore into a cluster with the same settings after ADD COLUMN with a default.

Trigger:  rows use 70% of row_memory_limit_bytes, so there is no warning. A text column with a default of 300 bytes is
          added, which stores nothing. The backup succeeds.
Expected: it restores into a new cluster with the same cluster file.
Got:      the restore stores the default in every row, and fails with limit_exceeded before any procedure, rule or role.
Control:  the added column has no default.
"""

from harness import Case, PromiseBroken, expect_equal, run_case

ROW_COUNT = 24_000
SETTINGS = "[engine]\nrow_memory_limit_bytes = 16777216\n"


def check_restore(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1, settings=SETTINGS)
    with cluster.connect_client() as client:
        client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
        for first_id in range(0, ROW_COUNT, 1000):
            client.execute_sql("INSERT INTO t VALUES " + ", ".join(f"(0, {first_id + n})" for n in range(1000)))
        default = "NULL" if case.is_control else f"'{'x' * 300}'"
        client.apply_definitions(f"ALTER TABLE t ADD COLUMN note text DEFAULT {default}")
    assert "row_memory_limit_bytes" not in cluster.run_command("status").stdout
    path = str(case.root / "grid.backup")
    cluster.run_command("backup", path).check_returncode()
    cluster.close()

    cluster = case.start_cluster(site_count=1, replica_count=1, settings=SETTINGS)
    result = cluster.run_command("restore", path)
    if result.returncode != 0:
        raise PromiseBroken(result.stderr.strip())
    with cluster.connect_client() as client:
        expect_equal("row count", client.execute_sql("SELECT count(*) FROM t").rows, [(ROW_COUNT,)])


run_case(check_restore)
