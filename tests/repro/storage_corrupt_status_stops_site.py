"""One flipped bit in one replica's STATUS stops its site at a restart, and the status advises erasing the intact
majority.

Trigger:  replica 0.2 is down while 20 rows commit. One bit of the branch number in its STATUS flips. The site restarts.
Expected: the two intact replicas serve, at the latest after that replica has been emptied.
Got:      all three stay `recovering`. The status says that the stale replica "has later commits: keep it, and replace
          or
          erase theirs". After that advice, the site serves without the rows.
Control:  no bit flips.
"""

import shutil
import time

from harness import Case, PromiseBroken, expect_equal, run_case

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"
QUERY = "SELECT count(*) FROM t WHERE site = 0"


def check_rows(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, settings=SETTINGS)
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    time.sleep(1)
    cluster.kill_nodes((0, 2))
    for key in range(20):
        client.execute_sql("INSERT INTO t VALUES (0, $1)", [key], timeout=10)
    intact_nodes = [(0, 0), (0, 1)]
    cluster.kill_nodes(*intact_nodes)
    if not case.is_control:
        path = cluster.get_data_directory((0, 2)) / "STATUS"
        contents = bytearray(path.read_bytes())
        digit_index = contents.rindex(b" ") + 1
        contents[digit_index] ^= 4  # The leading 1 or 2 becomes 5 or 6.
        with open(path, "r+b") as file:
            file.write(contents)
    cluster.start_nodes(*cluster.nodes)
    if cluster.wait_until_healthy(8) or "leader" in cluster.get_roles().values():
        expect_equal("acknowledged rows", cluster.connect_client().execute_sql(QUERY).rows, [(20,)])
        return
    roles = list(cluster.get_roles().values())
    advice = [line for line in cluster.run_command("status").stdout.splitlines() if "erase theirs" in line]
    cluster.kill_nodes(*intact_nodes)
    for node in intact_nodes:
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_nodes(*intact_nodes)
    rows = cluster.connect_client().execute_sql(QUERY).rows if cluster.wait_until_healthy(10) else None
    raise PromiseBroken(f"the roles are {roles}; the status says {advice}; after that advice, the row count is {rows}")


run_case(check_rows)
