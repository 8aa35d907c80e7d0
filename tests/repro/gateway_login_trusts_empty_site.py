"""Admin.password stops working once ALTER ROLE admin PASSWORD has run.

Trigger: long after that change, site 2 loses its disks and starts empty, and its gateway (`--site 2`) is restarted.
Expected: the retired password gives no access to the remaining sites.
Got: it logs in to database `site0` as admin, and writes there.
The control restarts site 2 with its disks.
"""

import shutil
import socket

import harness
import psycopg


def is_gateway_listening():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", harness.GATEWAY_PORT)) == 0


def check_login(case):
    cluster = case.start_cluster(site_count=4)
    retired_dsn = cluster.start_gateway("--site", "2") + " dbname=site0"
    with psycopg.connect(retired_dsn, autocommit=True) as admin:
        admin.execute(
            "CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);"
            "ALTER ROLE admin PASSWORD 'replacement'"
        )
        admin.execute("INSERT INTO breaker VALUES (0, false)")
    cluster.gateway.kill()
    cluster.gateway.wait()
    nodes = cluster.get_site_nodes(2)
    cluster.kill_nodes(*nodes)
    for node in [] if case.is_control else nodes:
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_nodes(*nodes)
    harness.wait_until(lambda: "leader" in map(cluster.get_roles().get, nodes), 10)
    cluster.start_gateway("--site", "2")
    if not harness.wait_until(is_gateway_listening, 20):
        raise TimeoutError("the gateway did not restart")
    try:
        rows = (
            psycopg.connect(retired_dsn, autocommit=True)
            .execute("UPDATE breaker SET is_open = true WHERE site = 0 RETURNING *")
            .fetchall()
        )
    except psycopg.OperationalError as error:
        return str(error).splitlines()[0]
    raise harness.PromiseBroken(f"the retired password logged in and wrote {rows}")


harness.run_case(check_login)
