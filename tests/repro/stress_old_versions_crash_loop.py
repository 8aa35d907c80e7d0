"""Counter updates on 30 MB of rows run all replicas out of memory, again at every restart.

Trigger: each node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes, 312 MiB. A table has
500 rows of 60 KB, a ninth of that. Eight clients of criticality 0 add 1 to an integer column of those rows.
Expected: the updates commit or are refused, and every node stays up.
Got: each update keeps a whole old row, and nothing limits or slows that. The nodes exit with out_of_memory.
When restarted, they replay the same entries and exit again, so the site stays down.
Control: the same updates on rows of 60 bytes.
"""

import threading
import time

from harness import PromiseBroken, run_case
from support import start_limited_nodes

MEMORY_BYTES = 1 << 30
ROW_COUNT = 500
SCHEMA = f"""
CREATE TABLE model (site integer, id integer, revision bigint, body text, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE raise_revisions() LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN 1..{ROW_COUNT} LOOP UPDATE model SET revision = revision + 1 WHERE site = 0 AND id = index; END LOOP;
END $$;
"""


def check_promise(case):
    cluster = case.create_cluster(site_count=1)
    start_limited_nodes(cluster, cluster.nodes, MEMORY_BYTES)
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    for index in range(1, ROW_COUNT + 1):
        client.execute_sql(
            "INSERT INTO model VALUES (0, $1, 0, repeat('x', $2))", [index, 60 if case.is_control else 60_000]
        )
    end_time = time.monotonic() + 5

    def update_rows():
        while time.monotonic() < end_time:
            try:
                client.call_procedure("raise_revisions", [], timeout=2, criticality=0)
            except case.firmdb.Error:
                time.sleep(0.01)

    threads = [threading.Thread(target=update_rows) for _ in range(8)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    exits = []
    while (exited := cluster.get_exited_nodes()) and len(exits) < 4:
        exits.append(sorted(exited))
        start_limited_nodes(cluster, exited, MEMORY_BYTES)
        time.sleep(5)
    if exits:
        count = sum(cluster.read_log(node).count("out_of_memory") for node in cluster.nodes)
        raise PromiseBroken(
            f"exited under load: {exits[0]}; after each restart without load: {exits[1:]}; "
            f"{count} out_of_memory records; roles: {cluster.get_roles()}"
        )


run_case(check_promise)
