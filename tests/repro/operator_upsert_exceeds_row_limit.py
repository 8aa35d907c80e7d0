"""An upsert that predates ADD COLUMN commits a row above the size limit, and every later backup is unrestorable.

Trigger:  a transaction block begins. A column is added, and another transaction stores 40,000 bytes in it. The
          block then upserts 40,000 bytes into an older column of that row, which keeps the added column's value.
Expected: the upsert aborts with `limit_exceeded`, or the backup can be restored.
Got:      it commits a row of 80 KB, the backup succeeds, and its restore fails with `limit_exceeded`.
Control:  the block begins after the column was added.
"""

from harness import Case, PromiseBroken, run_case

TEXT = "x" * 40_000


def check_restore(case: Case) -> str:
    backup_file = str(case.root / "grid.backup")
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE TABLE asset (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    client.execute_sql("INSERT INTO asset VALUES (0, 1, '')", timeout=10)
    add_column = "ALTER TABLE asset ADD COLUMN drawing text"
    if case.is_control:
        client.apply_definitions(add_column)
    try:
        with client.begin_transaction(timeout=30) as block:
            block.execute_sql("INSERT INTO asset (site, id, note) VALUES (0, 2, '')")
            if not case.is_control:
                client.apply_definitions(add_column)
            client.execute_sql("UPDATE asset SET drawing = $1 WHERE site = 0 AND id = 1", [TEXT], timeout=10)
            block.execute_sql(
                "INSERT INTO asset (site, id, note) VALUES (0, 1, $1) "
                "ON CONFLICT (site, id) DO UPDATE SET note = excluded.note",
                [TEXT],
            )
        outcome = "the upsert committed"
    except case.firmdb.Error as error:
        outcome = repr(error)
    lengths = client.execute_sql("SELECT length(note), length(drawing) FROM asset WHERE id = 1", timeout=10).rows
    cluster.run_command("backup", backup_file).check_returncode()
    cluster.close()

    restore = case.start_cluster(site_count=1, replica_count=1).run_command("restore", backup_file)
    if restore.returncode != 0:
        raise PromiseBroken(f"{outcome}, lengths {lengths}: {restore.stderr.strip()}")
    return f"{outcome}, lengths {lengths}"


run_case(check_restore)
