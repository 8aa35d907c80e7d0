"""Open blocks that neither read nor write much run a site's leaders out of memory in turn.

Trigger: each node has RLIMIT_DATA = 1 GiB. Blocks of criticality 0 each run one statement within the limits, and stay
open. An argument selects what the leader keeps for each:
  result (default)  a reply of 2.4 MB, from 40 small rows
  trigger           children with 480 KB of arguments
Expected: each statement is answered or refused, and every node stays up.
Got: no budget counts these, and the leader exits with out_of_memory.
Control: each block rolls back before the next begins.
"""

import collections

from harness import Case, PromiseBroken, run_case, wait_until
from support import start_limited_site

MEMORY_BYTES = 1 << 30
BLOCK_COUNT = 2500
SCHEMA = """
CREATE TABLE asset (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE send_report(p_text text) LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;
CREATE PROCEDURE send_reports() LANGUAGE plpgsql AS $$
BEGIN FOR i IN 1..8 LOOP PERFORM trigger_transaction(send_report(repeat('x', 60000))); END LOOP; END $$;
"""
VARIANTS = {
    "result": ("SELECT repeat('x', 60000) FROM asset WHERE site = 0", []),
    "trigger": ("CALL send_reports()", []),
}


def check_nodes(case: Case) -> str:
    statement, parameters = VARIANTS[case.arguments[0] if case.arguments else "result"]
    cluster = start_limited_site(case, MEMORY_BYTES)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO asset VALUES " + ", ".join(f"(0, {index})" for index in range(40)))
    blocks, errors = [], collections.Counter()
    while len(blocks) < BLOCK_COUNT and len(cluster.get_exited_nodes()) < 2:
        blocks.append(client.begin_transaction(timeout=25, criticality=0))
        try:
            blocks[-1].execute_sql(statement, parameters)
            if case.is_control:
                blocks[-1].rollback()
        except case.firmdb.Error as error:
            errors[error.reason] += 1
    wait_until(lambda: len(cluster.get_exited_nodes()) > 1, 2)
    if exited := cluster.get_exited_nodes():
        last_line = cluster.read_log(next(iter(exited))).splitlines()[-1][:200]
        raise PromiseBroken(f"after {len(blocks)} blocks, nodes exited: {exited}: {last_line}")
    return f"errors: {dict(errors)}"


run_case(check_nodes)
