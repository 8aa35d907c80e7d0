"""The manual's remedies for corruption on a majority do not start the site, although one replica has every commit.

Trigger:  site 1 is killed. Two replicas have a flipped bit in a log frame (`checkpoint`: in their checkpoint), and the
          site waits.
          The operator follows "Corrupt files": stops those nodes, moves `discarded` elsewhere and starts them, three
          times.
          With `put_back`, the operator instead writes the intact file back.
Expected: the site continues from the intact replica's log.
Got:      each start finds the same frame again and creates `discarded` again, so all replicas stay `recovering`.
Control:  the operator empties the two directories, which the manual does not offer.
"""

import os
import shutil
import time

from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = "CREATE TABLE t (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site)"
SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 100\ndisk_stall_timeout_ms = 5000\n"
ROW_COUNT = 200


def check_remedy(case: Case) -> str:
    is_checkpoint = "checkpoint" in case.arguments
    cluster = case.start_cluster(settings=SETTINGS + "checkpoint_log_bytes = 1048576\n" * is_checkpoint)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    for key in range(ROW_COUNT):
        client.execute_sql("INSERT INTO t VALUES (1, $1, $2)", [key, os.urandom(25000 if is_checkpoint else 200).hex()])
    time.sleep(2)
    nodes = cluster.get_site_nodes(1)
    damaged_nodes = nodes[:2]
    cluster.kill_nodes(*nodes)
    intact_files = {}
    for node in damaged_nodes:
        paths = cluster.get_data_directory(node).glob("*.checkpoint" if is_checkpoint else "*.segment")
        path = max((path for path in paths if any(path.read_bytes()[:24])), key=lambda path: path.stat().st_mtime_ns)
        intact_files[path] = path.read_bytes()
        contents = bytearray(intact_files[path])
        contents[20_000] ^= 1
        path.write_bytes(contents)
    cluster.start_nodes(*nodes)
    time.sleep(3)
    if 'see "Corrupt files"' not in cluster.run_command("status").stdout:
        raise TimeoutError("the site does not wait for an operator")

    for attempt in range(1, 4):
        cluster.kill_nodes(*damaged_nodes)
        for node, (path, contents) in zip(damaged_nodes, intact_files.items(), strict=True):
            directory = cluster.get_data_directory(node)
            if case.is_control:
                shutil.rmtree(directory)
            elif "put_back" in case.arguments:
                path.write_bytes(contents)
            else:
                (directory / "discarded").rename(cluster.root / f"discarded{node[1]}.{attempt}")
        cluster.start_nodes(*damaged_nodes)
        if cluster.wait_until_healthy(5):
            expect_equal("row count", client.execute_sql("SELECT count(*) FROM t").rows, [(ROW_COUNT,)])
            return f"the site serves all rows after attempt {attempt}"
    detection_count = cluster.read_log(nodes[0]).count("corruption_discarded")
    roles = [role for node, role in cluster.get_roles().items() if node in nodes]
    raise PromiseBroken(
        f"the roles are {roles} after three attempts; node 1.0 found corruption {detection_count} times"
    )


run_case(check_remedy)
