"""After the nodes have accepted an added site, a client ignores new addresses in a file with its own initial sites.

The cluster grows from one site to two. It is then replaced by a one-site cluster at another address, restored from
an earlier backup, and the client's file gets that address. The client never connects. Control: no site is added.
"""

import time

from harness import Case, PromiseBroken, run_case

SECOND_SITE = '[[sites]]\nreplicas = [{ address = "127.0.0.1:7401", location = 1 }]\n[process]'


def check_client(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    backup_file = str(case.root / "grid.backup")
    cluster.run_command("backup", backup_file).check_returncode()
    text = cluster.file.read_text()
    if not case.is_control:
        cluster.file.write_text(text.replace("[process]", SECOND_SITE))
        cluster.run_command("credentials", "init").check_returncode()
        cluster.start_nodes((1, 0))
    time.sleep(4)
    client.execute_sql("SELECT 1")
    cluster.close()

    cluster.file.write_text('data_directory = "restored"\n' + text.replace(":7400", ":7410"))
    cluster.start_nodes((0, 0))
    assert cluster.wait_until_healthy()
    cluster.run_command("restore", backup_file).check_returncode()
    time.sleep(3)
    for _ in range(8):
        try:
            client.execute_sql("INSERT INTO command VALUES (0, 1) ON CONFLICT DO NOTHING", timeout=1)
            return
        except case.firmdb.Error as error:
            message = str(error)
            time.sleep(1)
    raise PromiseBroken(f"over 10 s after the file changed: {message}")


run_case(check_client)
