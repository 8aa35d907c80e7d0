"""An upgrade migrates data format 2 with every commit.

Trigger: under format 2, a procedure reads `SELECT * INTO` nine variables `FROM firmdb_rules`, which now has ten
columns. A user's table with the name of a new system table, such as `firmdb_events`, is rejected by the new
compiler too.
Expected: the rows can be read after the upgrade, at the latest after dropping that procedure; or the node refuses
the directory and leaves its format at 2.
Got: the stored catalog does not compile, so the site answers neither queries nor DDL. The directory now has format
3, which the old build refuses.
Variant: `--late-format` opens the control's data as 95035a9, the last build with format 2, wrote it. The node
raises the format to 3, and then aborts on a record that the migration does not know.
Control: the procedure names its columns.

The archive beside this file has the directories of both cases, as commit 5550092 wrote them.
`--old-build DIRECTORY` writes them anew with that build's bin/firmdb instead.
"""

import signal
import tarfile
from pathlib import Path

from harness import Case, Cluster, PromiseBroken, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site);
CREATE PROCEDURE read_rule() LANGUAGE plpgsql AS $$
DECLARE a int; b text; c text; d text; e text; f boolean; g bigint; h interval; i text;
BEGIN SELECT {} INTO a, b, c, d, e, f, g, h, i FROM firmdb_rules LIMIT 1; END $$
"""
COLUMNS = "site, name, table_name, event, procedure_name, is_enabled, firing_count, min_deadline, warning"


def write_old_directory(cluster: Cluster, columns: str) -> None:
    cluster.file.write_text(cluster.file.read_text().replace("pin_leaders = false\n", ""))
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    for statement in (SCHEMA.format(columns), "INSERT INTO t VALUES (0)"):
        cluster.run_command("sql", "-c", statement).check_returncode()
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)


def check_upgrade(case: Case) -> None:
    cluster, node = case.create_cluster(site_count=1, replica_count=1), (0, 0)
    if "--old-build" in case.arguments:
        cluster.build = Path(case.arguments[case.arguments.index("--old-build") + 1]).resolve()
        write_old_directory(cluster, COLUMNS if case.is_control else "*")
        cluster.build = case.build
    else:
        with tarfile.open(Path(__file__).with_suffix(".tar.xz")) as archive:
            archive.extractall(cluster.root)
        name = (
            "named_columns"
            if case.is_control
            else "late_format"
            if "--late-format" in case.arguments
            else "all_columns"
        )
        (cluster.root / name).rename(cluster.root / "data")
    cluster.start_nodes(node)
    if wait_until(cluster.get_exited_nodes, 2):
        expect_equal(
            "format", (cluster.get_data_directory(node) / "IDENTITY").read_text().split(",")[0], "FirmDB format 2"
        )
        return
    errors = []
    for operation, statement in [
        ("apply_definitions", "DROP PROCEDURE read_rule"),
        ("execute_sql", "SELECT site FROM t"),
    ]:
        try:
            getattr(cluster.connect_client(request_timeout=3), operation)(statement)
        except case.firmdb.Error as error:
            errors.append(f"{statement}: {error}")
    if errors:
        raise PromiseBroken(f"{errors}; {cluster.run_command('status').stdout.splitlines()[-2]}")


run_case(check_upgrade)
