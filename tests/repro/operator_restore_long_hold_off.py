"""One hold-off of a sensor with a long key makes every later backup unrestorable.

Trigger:  a rule with `hold_off` fires for a reading whose text key has 33,000 bytes. The row of firmdb_hold_offs
          quotes the key twice, and is stored although it exceeds the limit of a row.
Expected: a backup that succeeds can be restored.
Got:      the restore fails with `limit_exceeded` at that row, before it has loaded the procedures and rules.
Control:  the key has 30,000 bytes.
"""

from datetime import UTC, datetime

from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE action (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE flow (site int, line text, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '20s');
CREATE PROCEDURE record_action() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO action VALUES (0, 1); END $$;
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(record_action(), hold_off => '500ms');
"""


def check_restore(case: Case) -> None:
    backup_file = str(case.root / "grid.backup")
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.publish_readings("flow", [(0, "x" * (30_000 if case.is_control else 33_000), datetime.now(UTC))])
    assert wait_until(lambda: client.execute_sql("SELECT id FROM action", timeout=10).rows, 20)
    cluster.run_command("backup", backup_file).check_returncode()
    cluster.close()

    target = case.start_cluster(site_count=1, replica_count=1)
    restore = target.run_command("restore", backup_file)
    if restore.returncode != 0:
        raise PromiseBroken(restore.stderr.strip())
    expect_equal("rows", target.connect_client().execute_sql("SELECT id FROM action", timeout=10).rows, [(1,)])


run_case(check_restore)
