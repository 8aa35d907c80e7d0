"""Open blocks that have only returned a result, or triggered a child, run a site's leaders out of memory in turn.

Trigger:  each node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes. Blocks of criticality 0
          each select one row of 60 KB 45 times, within the 3 MiB of a result, and stay open. With `child`, each
          triggers a child with 500 KB of arguments instead.
Expected: each statement is answered or refused, and every node stays up.
Got:      no budget counts a block's retained reply or its children. Two of three nodes exit with out_of_memory.
Control:  each block rolls back before the next begins.
"""

import collections

from harness import PromiseBroken, run_case, wait_until
from support import start_limited_site

MEMORY_BYTES = 1 << 30
SCHEMA = """
CREATE TABLE asset (site integer, id integer, description text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE note(message text) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO asset VALUES (0, length(message), '') ON CONFLICT DO NOTHING; END $$;
"""
RESULT_STATEMENT = "SELECT " + ", ".join(["description"] * 45) + " FROM asset WHERE site = 0 AND id = 1"
CHILD_STATEMENT = "SELECT trigger_transaction(note(repeat('x', 500000)))"


def check_nodes(case):
    statement, block_count = (CHILD_STATEMENT, 2500) if "child" in case.arguments else (RESULT_STATEMENT, 800)
    cluster = start_limited_site(case, MEMORY_BYTES)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO asset VALUES (0, 1, repeat('x', 60000))")
    blocks, errors = [], collections.Counter()
    while len(blocks) < block_count and len(cluster.get_exited_nodes()) < 2:
        blocks.append(client.begin_transaction(timeout=20, criticality=0))
        try:
            blocks[-1].execute_sql(statement)
            if case.is_control:
                blocks[-1].rollback()
        except case.firmdb.Error as error:
            errors[error.reason] += 1
    wait_until(lambda: len(cluster.get_exited_nodes()) > 1, 2)
    if exited := cluster.get_exited_nodes():
        raise PromiseBroken(
            f"after {len(blocks)} blocks, nodes exited: {exited}: "
            f"{cluster.read_log(next(iter(exited))).splitlines()[-1][:120]}"
        )
    return f"errors: {dict(errors)}"


run_case(check_nodes)
