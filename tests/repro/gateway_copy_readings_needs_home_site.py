"""docs/gateway.md: `INSERT` and `COPY` publish to the reachable sites without waiting for the others.

Trigger:  a feed's open session has the home site 1, which crashes. It then sends a frame for the healthy sites 0 and 2
          with `COPY`.
Expected: both readings are stored at once, as they are with `INSERT` in the same session.
Got:      `COPY` waits 10 s for the home site's catalog, fails with 58000, and publishes nothing.
Control:  the session sends the frame with `INSERT`.
"""

import time
from datetime import UTC, datetime

import psycopg
from harness import Case, PromiseBroken, run_case

SCHEMA = """CREATE TABLE flow (site int PRIMARY KEY, mw float8, sampled_at timestamptz)
WITH (site_column = site, time_column = sampled_at, valid_for = '60s')"""


def copy_frame(connection: psycopg.Connection, megawatts: float) -> None:
    with connection.cursor().copy("COPY flow FROM STDIN") as copy:
        for site in (0, 2):
            copy.write_row((site, megawatts, datetime.now(UTC)))


def insert_frame(connection: psycopg.Connection, megawatts: float) -> None:
    connection.execute("INSERT INTO flow VALUES (0, %s, %s), (2, %s, %s)", [megawatts, datetime.now(UTC)] * 2)


def check_feed(case: Case) -> None:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    connection = psycopg.connect(cluster.start_gateway() + " dbname=site1", autocommit=True)
    send_frame = insert_frame if case.is_control else copy_frame
    send_frame(connection, 100.0)

    cluster.kill_nodes((1, 0))
    time.sleep(1)
    start_time, result = time.monotonic(), "success"
    try:
        send_frame(connection, 900.0)
    except psycopg.Error as error:
        result = f"{error.sqlstate} ({error})"
    elapsed_seconds = time.monotonic() - start_time
    values = [row[0] for row in client.execute_sql("SELECT mw FROM flow WHERE site IN (0, 2)").rows]
    if values != [900, 900] or elapsed_seconds > 3:
        raise PromiseBroken(
            f"the frame of 900 MW ended with {result} after {elapsed_seconds:.1f} s; the healthy sites have {values}"
        )


run_case(check_feed)
