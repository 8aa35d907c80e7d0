"""After ADD COLUMN, increments of criticality 0 take a site's rows to three times row_memory_limit_bytes.

Trigger: rows fill 85% of the limit. ADD COLUMN adds a text default of 1,000 bytes, and criticality 0 then adds 1 to
an integer of each row.
Expected: the rows stay within the limit, so a critical insert still has its reserve.
Got: each increment stores the default but counts as no growth. Criticality 15 then aborts with limit_exceeded.
Control: no ADD COLUMN.
"""

import json

from harness import PromiseBroken, run_case

LIMIT_BYTES = 20_000_000
SCHEMA = """
CREATE TABLE meter (site integer, id integer, total bigint NOT NULL, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_meters(first_id integer) LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN first_id..first_id + 499 LOOP INSERT INTO meter VALUES (0, index, 0); END LOOP;
END $$;
CREATE PROCEDURE increment_meters(first_id integer) LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN first_id..first_id + 499 LOOP UPDATE meter SET total = total + 1 WHERE site = 0 AND id = index;
    END LOOP;
END $$;
"""


def call_until_limit(case, client, procedure):
    for first_id in range(0, 50_000, 500):
        try:
            client.call_procedure(procedure, [first_id], criticality=0)
        except case.firmdb.Error as error:
            if error.reason == "limit_exceeded":
                return


def check_promise(case):
    cluster = case.start_cluster(site_count=1, settings=f"[engine]\nrow_memory_limit_bytes = {LIMIT_BYTES}\n")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    call_until_limit(case, client, "add_meters")
    try:
        if not case.is_control:
            client.apply_definitions(f"ALTER TABLE meter ADD COLUMN note text DEFAULT '{'x' * 1000}'")
    except case.firmdb.Error as error:
        print(f"ADD COLUMN failed: {error}")
    call_until_limit(case, client, "increment_meters")
    nodes = json.loads(cluster.run_command("status", "--json").stdout)["nodes"]
    used_bytes = max(node["metrics"]["firmdb_row_memory_bytes"] for node in nodes)
    try:
        client.execute_sql("INSERT INTO meter VALUES (0, -1, 0)", criticality=15)
        answer = "committed"
    except case.firmdb.Error as error:
        answer = error.reason
    summary = f"the rows use {used_bytes / LIMIT_BYTES:.0%} of the limit; a critical insert: {answer}"
    if used_bytes > LIMIT_BYTES:
        raise PromiseBroken(summary)
    return summary


run_case(check_promise)
