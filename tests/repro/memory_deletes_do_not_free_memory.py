"""Deletes make room under the row memory limit, but the heap cannot reuse it for longer rows, so the node exits.

Trigger:  a node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes. A client inserts rows until
          `limit_exceeded`, deletes 11 of every 12, and repeats that with longer rows.
Expected: each round ends with `limit_exceeded`, and the node stays up.
Got:      each round adds about 170 MiB of heap. The node exits with out_of_memory in the fifth or sixth.
Control:  all rounds use rows of one length.
"""

from harness import PromiseBroken, run_case, wait_until
from support import start_limited_site

MEMORY_BYTES = 1 << 30
ROW_LENGTHS = [1000, 1500, 2200, 3000, 4000, 6000, 9000]
SCHEMA = "CREATE TABLE t (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site)"
DELETE = "DELETE FROM t WHERE site = 0 AND id >= $1 AND id < $2 AND id % 12 <> 0"


def run_rounds(case, client):
    next_id = 0
    for length in ROW_LENGTHS:
        length = 2200 if case.is_control else length
        row_count = min(800, 900_000 // length)
        insert = "INSERT INTO t VALUES " + ", ".join(f"(0, $1 + {n}, repeat('x', {length}))" for n in range(row_count))
        first_id = next_id
        try:
            while True:
                client.execute_sql(insert, [next_id])
                next_id += row_count
        except case.firmdb.AbortedError as error:
            if error.reason != "limit_exceeded":
                raise
        for start_id in range(first_id, next_id, row_count):
            client.execute_sql(DELETE, [start_id, start_id + row_count])


def check_node(case):
    cluster = start_limited_site(case, MEMORY_BYTES, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    try:
        run_rounds(case, client)
    except case.firmdb.Error:
        if not wait_until(cluster.get_exited_nodes, 2):
            raise
        raise PromiseBroken(cluster.read_log((0, 0)).splitlines()[-1][:120]) from None


run_case(check_node)
