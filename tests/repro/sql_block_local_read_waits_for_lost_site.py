"""A read of a healthy site waits until its block's deadline if a site that the block has read earlier is lost.

Trigger:  a psycopg2 connection with its defaults reads site 2. Site 2 stops. The connection then reads site 0.
Expected: the rows, or an immediate error, as for a new read of site 2.
Got:      the query blocks for the rest of the block's 30 s, and fails with deadline_missed.
Control:  the first query reads site 1.
"""

import time

import psycopg2
from harness import Case, PromiseBroken, run_case


def check_local_read(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE feeder (site int PRIMARY KEY) WITH (site_column = site)")
    client.execute_sql("INSERT INTO feeder VALUES (0), (1), (2)", timeout=5)
    cursor = psycopg2.connect(cluster.start_gateway()).cursor()
    cursor.execute("SELECT site FROM feeder WHERE site = %s", [1 if case.is_control else 2])
    cluster.kill_nodes((2, 0))
    time.sleep(1)
    start_time = time.monotonic()
    try:
        cursor.execute(f"SELECT site FROM feeder WHERE site = {2 if 'remote' in case.arguments else 0} FOR UPDATE")
        result = str(cursor.fetchall())
    except psycopg2.Error as error:
        result = str(error).splitlines()[0]
    message = f"{result} after {time.monotonic() - start_time:.1f} s"
    if time.monotonic() - start_time > 5:
        raise PromiseBroken(message)
    return message


run_case(check_local_read)
