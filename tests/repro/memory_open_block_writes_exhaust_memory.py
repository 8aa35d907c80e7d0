"""Open blocks that have only written run a site's leaders out of memory in turn.

Trigger: each node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes. Blocks of criticality 0 each
insert 15 rows of 60 KB, within the 1 MiB that a transaction may write, and stay open.
Expected: each statement is answered or refused, and every node stays up.
Got: no budget counts the writes of an open block. The leader exits with out_of_memory.
Control: each block rolls back before the next begins.
"""

import collections

from harness import PromiseBroken, run_case, wait_until
from support import start_limited_site

MEMORY_BYTES = 1 << 30
BLOCK_COUNT = 1500
SCHEMA = """
CREATE TABLE asset (site integer, id integer, description text, PRIMARY KEY (site, id)) WITH (site_column = site);
"""
STATEMENT = "INSERT INTO asset VALUES " + ", ".join(f"(0, $1 + {index}, repeat('x', 60000))" for index in range(15))


def check_nodes(case):
    cluster = start_limited_site(case, MEMORY_BYTES)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    blocks, errors = [], collections.Counter()
    while len(blocks) < BLOCK_COUNT and len(cluster.get_exited_nodes()) < 2:
        blocks.append(client.begin_transaction(timeout=25, criticality=0))
        try:
            blocks[-1].execute_sql(STATEMENT, [len(blocks) * 15])
            if case.is_control:
                blocks[-1].rollback()
        except case.firmdb.Error as error:
            errors[error.reason] += 1
    wait_until(lambda: len(cluster.get_exited_nodes()) > 1, 2)
    if exited := cluster.get_exited_nodes():
        raise PromiseBroken(
            f"after {len(blocks)} blocks, nodes exited: {exited}: "
            f"{cluster.read_log(next(iter(exited))).splitlines()[-1][:200]}"
        )
    return f"errors: {dict(errors)}"


run_case(check_nodes)
