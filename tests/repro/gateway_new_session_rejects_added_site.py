"""docs/operations.md: after a site is added, a client that reconnects can use it.

Trigger:  a site is added by the documented steps while a pool keeps one idle session at the gateway. A new session of
          the same role publishes a reading of the new site, loads one of its rows with `COPY`, and exports the table.
Expected: all three succeed.
Got:      all three fail, for as long as any older session of that role is open. The export's error says to connect
          again, which does not help, because the new session shares the older one's client.
Control:  the idle session is closed first.
"""

import time

import psycopg
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE feeder (site int PRIMARY KEY) WITH (site_column = site);
CREATE TABLE flow (site int PRIMARY KEY, sampled_at timestamptz)
WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
"""


def publish_reading(connection: psycopg.Connection) -> None:
    connection.execute("INSERT INTO flow VALUES (3, now() - interval '10ms')")


def load_row(connection: psycopg.Connection) -> None:
    with connection.cursor().copy("COPY feeder FROM STDIN") as copy:
        copy.write_row((3,))


def export_table(connection: psycopg.Connection) -> None:
    with connection.cursor().copy("COPY feeder TO STDOUT") as copy:
        list(copy.rows())


def check_new_session(case: Case) -> None:
    cluster = case.create_cluster(site_count=4, replica_count=1)
    new_text = cluster.file.read_text()
    cluster.file.write_text(new_text[: new_text.rindex("[[sites]]")] + new_text[new_text.index("[process]") :])
    old_nodes = cluster.nodes[:3]
    cluster.start_nodes(*old_nodes)
    assert wait_until(lambda: list(cluster.get_roles().values()).count("leader") == 3, 30)
    dsn = cluster.start_gateway()
    idle_connection = psycopg.connect(dsn, autocommit=True)
    idle_connection.execute(SCHEMA)

    temporary_file = cluster.root / "new.toml"
    temporary_file.write_text(new_text)
    temporary_file.replace(cluster.file)
    cluster.start_nodes((3, 0))
    assert wait_until(lambda: all("config_reloaded" in cluster.read_log(node) for node in old_nodes), 10)
    assert cluster.wait_until_healthy()
    if case.is_control:
        idle_connection.close()
    time.sleep(3)

    connection = psycopg.connect(dsn, autocommit=True)
    failures = []
    for operation in (publish_reading, load_row, export_table):
        try:
            operation(connection)
        except psycopg.Error as error:
            failures.append(f"{operation.__name__}: {error.diag.message_primary}")
    if failures:
        raise PromiseBroken(f"a session that started after site 3 was added cannot use it: {failures}")


run_case(check_new_session)
