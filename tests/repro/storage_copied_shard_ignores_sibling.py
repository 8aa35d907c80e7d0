"""A shard on a copy of its directory serves without asking the other shards of its site.

docs/operations.md, "A site on older copies": a site that starts on copied directories waits until all who may have seen
its lost commits have answered, and stops if one has. docs/promises.md: P1 (atomicity) and P3 assume nothing, and
"all of this holds with shards".

Trigger: one site with two shards commits transfers between a row at each. Both nodes stop. The directory of shard 0-1
is replaced by a copy from before the transfers, and that node starts first.
Expected: shard 0-1 answers nothing from the copy, because shard 0 has logged its later entries and has not answered.
Got: it returns the balance from before the acknowledged transfers, while shard 0 keeps its half of them. It also
acknowledges a new commit, which is lost when it stops as `rolled_back` and is started from its current files.
Control: shard 0-1 keeps its current directory.
"""

import contextlib
import shutil
import time

from harness import expect_equal, run_case, wait_until

FIRST_SHARD, SECOND_SHARD = ("0", 0), ("0-1", 0)
CLUSTER_FILE = """name = "repro"
[[sites]]
shards = [["127.0.0.1:7400"], ["127.0.0.1:7401"]]
[process]
pin_leaders = false
"""
SCHEMA = """CREATE TABLE account (site int, id int, balance bigint, PRIMARY KEY (site, id))
  WITH (site_column = site, shard_column = id)"""
TRANSFER = "UPDATE account SET balance = balance + CASE WHEN id = 0 THEN 10 ELSE -10 END WHERE site = 0"
BALANCE_QUERY = "SELECT balance FROM account WHERE site = 0 AND id = 16"


def wait_until_serving(cluster):
    if not wait_until(lambda: cluster.run_command("status").returncode in (0, 3), 30):
        raise TimeoutError(f"a shard has no leader: {cluster.run_command('status').stdout}")


def try_execute_sql(case, client, statement, timeout_seconds):
    """Repeats `statement` at shard 0-1. Returns None if it does not commit within `timeout_seconds`."""
    end_time = time.monotonic() + timeout_seconds
    while time.monotonic() < end_time:
        try:
            return client.execute_sql(statement, home_shard=1, timeout=1).rows
        except case.firmdb.Error:
            time.sleep(0.1)
    return None


def check_copied_shard(case):
    cluster = case.create_cluster(site_count=1, replica_count=1)
    cluster.file.write_text(CLUSTER_FILE)
    cluster.run_command("credentials", "init").check_returncode()
    cluster.start_nodes(FIRST_SHARD, SECOND_SHARD)
    wait_until_serving(cluster)
    directory = cluster.get_data_directory(SECOND_SHARD)
    copy, current = directory.with_name("copy"), directory.with_name("current")
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO account VALUES (0, 0, 100), (0, 16, 100)")
    time.sleep(1)
    cluster.kill_nodes(SECOND_SHARD)
    shutil.copytree(directory, copy)
    cluster.start_nodes(SECOND_SHARD)
    wait_until_serving(cluster)
    with cluster.connect_client() as client:
        assert try_execute_sql(case, client, BALANCE_QUERY, 20) == [(100,)]
        for _ in range(5):
            client.execute_sql(TRANSFER)
    time.sleep(1)

    cluster.kill_nodes(FIRST_SHARD, SECOND_SHARD)
    if not case.is_control:
        directory.rename(current)
        copy.rename(directory)
    cluster.start_nodes(SECOND_SHARD)
    early_balance, is_acknowledged = None, False
    # A client cannot connect to a site of which no shard serves.
    with contextlib.suppress(case.firmdb.SiteUnreachableError), cluster.connect_client() as client:
        early_balance = try_execute_sql(case, client, BALANCE_QUERY, 8)
        is_acknowledged = (
            try_execute_sql(case, client, "INSERT INTO account VALUES (0, 17, 1) ON CONFLICT DO NOTHING", 3) is not None
        )
    cluster.start_nodes(FIRST_SHARD)

    if not case.is_control:
        # The remedy of docs/operations.md if the current files still exist.
        wait_until(lambda: "rolled_back" in cluster.run_command("status").stdout, 15)
        cluster.kill_nodes(SECOND_SHARD)
        shutil.rmtree(directory)
        current.rename(directory)
        cluster.start_nodes(SECOND_SHARD)
    wait_until_serving(cluster)
    with cluster.connect_client() as client:
        rows = try_execute_sql(case, client, "SELECT id, balance FROM account WHERE site = 0 ORDER BY id", 20)
    expected_rows = [(0, 150), (16, 50)] + [(17, 1)] * is_acknowledged
    expect_equal(
        "the balance that shard 0-1 returned while shard 0 was down, and the final rows",
        (early_balance, rows),
        (early_balance and [(50,)], expected_rows),
    )


if __name__ == "__main__":
    run_case(check_copied_shard)
