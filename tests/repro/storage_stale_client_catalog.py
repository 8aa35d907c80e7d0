"""A change names the table that was written.

Trigger: a backup is restored into a new cluster at the same addresses, while an idle client keeps running. The
restore gives the tables other ids, because it creates them before the procedures.
Expected: the client uses the new catalog, or fails.
Got: it keeps the old cluster's catalog, whose version is higher. A new subscription reports an insert into
`close_breaker` as one into `open_breaker`.
Control: a new client.
"""

import shutil
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

DURABLE = "(site int PRIMARY KEY, n int) WITH (site_column = site)"
READING = (
    "(site int PRIMARY KEY, n int, at timestamptz) WITH (site_column = site, time_column = at, valid_for = '60 s')"
)
SCRIPTS = [
    "CREATE PROCEDURE p() LANGUAGE plpgsql AS $$ BEGIN END $$",
    f"CREATE TABLE open_breaker {DURABLE}",
    f"CREATE TABLE close_breaker {DURABLE}",
    f"CREATE TABLE voltage {READING}",
    f"CREATE TABLE frequency {READING}",
]


def check_running_client(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, settings="preallocated_log_bytes = 4194304\n")
    client, backup = cluster.connect_client(), str(cluster.root / "backup")
    for script in SCRIPTS:
        client.apply_definitions(script)
    client.publish_readings("voltage", [(0, 1, datetime.now(UTC))])
    cluster.run_command("backup", backup).check_returncode()
    cluster.kill_nodes(*cluster.nodes)
    shutil.rmtree(cluster.root / "data")
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    cluster.run_command("restore", backup).check_returncode()
    for _ in range(8):  # The client ignores a leader with a lower term than it has seen.
        cluster.run_command("transfer-leadership", "--site", "0")
    observer = cluster.connect_client()
    client = cluster.connect_client() if case.is_control else client

    def read_change_table() -> str:
        with client.follow_changes(raise_on_silence=False) as changes:
            observer.execute_sql("INSERT INTO close_breaker VALUES (0, 7)")
            return changes.read_record(5).table

    def publish_voltage() -> list:
        client.publish_readings("voltage", [(0, 230, datetime.now(UTC))])
        return [table for table in ("voltage", "frequency") if observer.execute_sql(f"SELECT n FROM {table}").rows]

    results, errors = {}, []
    expected = {
        "table of the change": "close_breaker",
        "rows of open_breaker": [],
        "tables with the sample": ["voltage"],
    }
    for name, operation in zip(
        expected, [read_change_table, lambda: list(client.scan_table("open_breaker")), publish_voltage], strict=False
    ):
        try:
            results[name] = operation()
        except case.firmdb.Error as error:
            results[name] = expected[name]
            errors.append(f"{name}: {error}")
    expect_equal("results", results, expected)
    return f"no wrong answer; errors: {errors}"


run_case(check_running_client)
