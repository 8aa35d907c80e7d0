"""`firmdb up` continues with its data, and a node with an emptied directory copies its peers' data.

Takes about 70 s.
Trigger:  one replica's directory was emptied, and its copy takes over 60 s: here 20 MB at a
          `catch_up_bytes_per_second` of 100,000, which corresponds to several GB at the default.
Expected: `firmdb up` keeps running while the site serves and the replica makes progress.
Got:      after 60 s it says that the site "is not ready", exits with 1, and kills the serving cluster.
Control:  no directory is emptied.
"""

import os
import shutil

from harness import Case, PromiseBroken, run_case, wait_until


def check_startup(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, settings="[replication]\ncatch_up_bytes_per_second = 100000\n")
    with cluster.connect_client() as client:
        client.apply_definitions(
            "CREATE TABLE report (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site)"
        )
        for index in range(400):
            client.execute_sql("INSERT INTO report VALUES (0, $1, $2)", [index, os.urandom(25000).hex()], timeout=10)
    cluster.wait_until_healthy()
    cluster.close()
    if not case.is_control:
        shutil.rmtree(cluster.get_data_directory((0, 1)))

    supervisor = cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    output_file = cluster.root / "up.log"
    cluster.find_leader(0)
    wait_until(lambda: supervisor.poll() is not None or "Ready" in output_file.read_text(), 65)
    if supervisor.poll() is not None:
        raise PromiseBroken(
            f"exit code {supervisor.returncode}: {output_file.read_text().splitlines()[1].split(';')[0]}"
        )
    return "the cluster keeps running"


run_case(check_startup)
