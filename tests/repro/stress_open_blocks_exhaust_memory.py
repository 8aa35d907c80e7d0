"""60 sessions that only count 20 MB of rows run a site's leaders out of memory in turn.

Trigger: each node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes, 312 MiB. 60 transaction
blocks of criticality 0 each run count(*) over ranges of one 20 MB table, and stay open.
Expected: each query is answered or refused, and every node stays up.
Got: a block keeps a copy of every row that it read, and nothing bounds the sum. The leader exits with
out_of_memory. The clients replay their blocks at its successor, which exits too, so the site loses its majority.
Control: each block commits before the next begins.
"""

from harness import PromiseBroken, run_case, wait_until
from support import start_limited_site

MEMORY_BYTES = 1 << 30
BLOCK_COUNT = 60
ROW_COUNT = 20_000
SCHEMA = """
CREATE TABLE asset (site integer, id integer, description text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_assets(first_id integer) LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN first_id..first_id + 499 LOOP INSERT INTO asset VALUES (0, index, repeat('x', 1000)); END LOOP;
END $$;
"""


def check_promise(case):
    cluster = start_limited_site(case, MEMORY_BYTES)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    for first_id in range(0, ROW_COUNT, 500):
        client.call_procedure("add_assets", [first_id])
    blocks = []
    while len(blocks) < BLOCK_COUNT and len(cluster.get_exited_nodes()) < 2:
        blocks.append(client.begin_transaction(timeout=20, criticality=0))
        try:
            for first_id in range(0, ROW_COUNT, 1000):
                blocks[-1].execute_sql(
                    "SELECT count(*) FROM asset WHERE site = 0 AND id >= $1 AND id < $2", [first_id, first_id + 1000]
                )
            if case.is_control:
                blocks[-1].commit()
        except case.firmdb.Error as error:
            print(f"block {len(blocks)}: {error.reason}")
    wait_until(lambda: len(cluster.get_exited_nodes()) > 1, 2)
    if exited := cluster.get_exited_nodes():
        raise PromiseBroken(
            f"after {len(blocks)} blocks, nodes exited: {exited}: "
            f"{cluster.read_log(next(iter(exited))).splitlines()[-1][:200]}"
        )


run_case(check_promise)
