"""A cluster file that the nodes reject has no lasting effect, and clients adopt a replaced machine's address.

Trigger: the file briefly gives site 2 three replicas instead of one, which the nodes reject. The first login to
site 1 happens meanwhile. The file is repaired, and later site 1's node moves to another address.
Expected: logins to site 1 work after the move, as at 825fe29.
Got: they fail until the gateway restarts. Its client compares each file with the rejected one, and ignores it.
Control: the file is never wrong.
"""

import time

import psycopg
from harness import Case, expect_equal, run_case


def check_rejected_file(case: Case) -> None:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    login = cluster.start_gateway()
    cluster.connect_client().apply_definitions("CREATE TABLE breaker (site int PRIMARY KEY) WITH (site_column = site)")
    valid_text = cluster.file.read_text()
    if not case.is_control:
        cluster.file.write_text(valid_text.replace("location = 2 }", 'location = 2 }, ":7410", ":7411"'))
    psycopg.connect(login, dbname="site1").close()
    cluster.file.write_text(valid_text)
    time.sleep(2)
    cluster.kill_nodes((1, 0))
    cluster.file.write_text(valid_text.replace(":7401", ":7421"))
    cluster.start_nodes((1, 0))
    if not cluster.wait_until_healthy():
        raise TimeoutError("site 1 did not return")
    time.sleep(5)
    errors = []
    for _ in range(2):
        try:
            psycopg.connect(login, dbname="site1").close()
        except psycopg.OperationalError as error:
            errors.append(str(error)[:90])
    expect_equal("login errors", errors, [])


run_case(check_rejected_file)
