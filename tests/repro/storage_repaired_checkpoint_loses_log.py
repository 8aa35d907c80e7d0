"""After corruption on a majority, putting the intact files back loses the acknowledged commits after the checkpoint.

Trigger:  site 0 is killed, and each replica's checkpoint has a flipped bit. The nodes start, and wait for an operator.
          The operator stops them, moves the files back from `discarded` with that bit repaired, and starts them.
          `three_sites` adds two sites. With `segment`, the bit is in the first of several log segments.
Expected: all rows, because "corrupt files are kept until the replica has caught up" and every file is intact.
Got:      the first start has cleared the intact log, so the site serves only the checkpoint's rows.
Control:  the bit is repaired before the first start.
"""

import os
import time

from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = "CREATE TABLE t (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site)"
SETTINGS = """preallocated_log_bytes = 4096
[replication]
min_election_timeout_ms = 100
disk_stall_timeout_ms = 5000
"""
ROW_COUNT = 220


def check_rows(case: Case) -> str:
    is_segment = "segment" in case.arguments
    settings = SETTINGS + ("" if is_segment else "checkpoint_log_bytes = 1048576\n")
    cluster = case.start_cluster(site_count=3 if "three_sites" in case.arguments else 1, settings=settings)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    for key in range(ROW_COUNT):
        client.execute_sql("INSERT INTO t VALUES (0, $1, $2)", [key, os.urandom(25000 if key < 200 else 10).hex()])
        time.sleep(2 if key == 199 else 0)
    nodes = cluster.get_site_nodes(0)
    cluster.kill_nodes(*nodes)
    intact_files = {}
    for node in nodes:
        paths = cluster.get_data_directory(node).glob("*.segment" if is_segment else "*.checkpoint")
        used_paths = sorted((path for path in paths if any(path.read_bytes()[:24])), key=os.path.getmtime)
        path = used_paths[0 if is_segment else -1]
        intact_files[path] = path.read_bytes()
        contents = bytearray(intact_files[path])
        contents[20_000] ^= 1
        path.write_bytes(contents)
    if not case.is_control:
        cluster.start_nodes(*nodes)
        time.sleep(3)
        if 'see "Corrupt files"' not in cluster.run_command("status").stdout:
            raise TimeoutError("the site does not wait for an operator")
        cluster.kill_nodes(*nodes)
        for node in nodes:
            directory = cluster.get_data_directory(node)
            for path in (directory / "discarded").iterdir():
                path.rename(directory / path.name)
            (directory / "discarded").rmdir()
    for path, contents in intact_files.items():
        path.write_bytes(contents)
    cluster.start_nodes(*nodes)
    if not cluster.wait_until_healthy(10):
        raise PromiseBroken(f"the site does not serve: {cluster.get_roles()}")
    rows = cluster.connect_client().execute_sql("SELECT count(*) FROM t WHERE site = 0").rows
    expect_equal(f"status exits with {cluster.run_command('status').returncode}; row count", rows, [(ROW_COUNT,)])
    return "all rows are present"


run_case(check_rows)
