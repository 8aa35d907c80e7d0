"""After a site is appended, a client that reconnects can use it. COPY TO exports a whole table.

Trigger:  a site is added by the documented steps, while the gateway has one idle connection, as of a pool.
          A new connection of the same role then exports a table.
Expected: COPY TO has the rows that SELECT returns, or it fails.
Got:      it succeeds without the new site's rows. `scan_table` of an earlier Python client does the same.
Control:  the idle connection is closed first.
"""

import os
import time

import psycopg
from harness import Case, expect_equal, run_case, wait_until


def check_export(case: Case) -> str:
    cluster = case.create_cluster(site_count=4)
    new_text = cluster.file.read_text()
    cluster.file.write_text(new_text[: new_text.rindex("[[sites]]")] + new_text[new_text.index("[process]") :])
    old_nodes = [node for node in cluster.nodes if node[0] < 3]
    cluster.start_nodes(*old_nodes)
    wait_until(lambda: list(cluster.get_roles().values()).count("follower") == 6, 30)
    connection_string = cluster.start_gateway()
    idle_connection = psycopg.connect(connection_string, autocommit=True)
    idle_connection.execute("CREATE TABLE feeder (site int PRIMARY KEY) WITH (site_column = site)")

    temporary_file = cluster.root / "new.toml"
    temporary_file.write_text(new_text)
    os.replace(temporary_file, cluster.file)
    cluster.start_nodes(*cluster.get_site_nodes(3))
    wait_until(lambda: all("config_reloaded" in cluster.read_log(node) for node in old_nodes), 10)
    cluster.wait_until_healthy()
    if case.is_control:
        idle_connection.close()
    time.sleep(3)

    connection = psycopg.connect(connection_string, autocommit=True)
    connection.execute("SET deadline = '10s'")
    connection.execute("INSERT INTO feeder VALUES (0), (1), (2), (3)")
    selected = [row[0] for row in connection.execute("SELECT site FROM feeder")]
    try:
        with connection.cursor().copy("COPY feeder TO STDOUT") as export:
            exported = [int(row[0]) for row in export.rows()]
    except psycopg.Error as error:
        return f"the export failed: {error}"
    expect_equal("exported rows", exported, selected)
    return "the export has every site"


run_case(check_export)
