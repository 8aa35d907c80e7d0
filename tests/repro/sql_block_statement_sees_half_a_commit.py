"""One SELECT in a transaction block returns half of a committed transfer, without an error.

psycopg2, SQLAlchemy and pandas run every query in a block and end a read with ROLLBACK. The results of a block's
statements rest on its locks alone, and a site that changes its leader forgets those without telling the home site.
Three rows always add up to 300. The report has read site 1 and waits for a lock at site 2, when site 1 changes its
leader.
Argument `kill` kills that leader instead of the planned handover. Argument `two_statements` needs no lock wait: the
block reads one row, and sums all three after the handover and a transfer. `--control` leaves the leader change out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
from harness import Case, Cluster, PromiseBroken, run_case, wait_until

TOTAL_QUERY = "SELECT sum(kw) FROM reserve WHERE (site, id) IN ((0, 1), (1, 1), (2, 1))"
LOCK_QUERY = "SELECT 1 FROM firmdb_locks WHERE site = 1 AND mode = 'shared'"
# An election at the home site would replay the block, which takes its locks again.
SETTINGS = "[replication]\nmin_election_timeout_ms = 100\nmax_election_timeout_ms = 200\n"


def change_leader(case: Case, cluster: Cluster) -> None:
    if case.is_control:
        return
    leader = cluster.find_leader(1)
    if "kill" in case.arguments:
        cluster.kill_nodes(leader)
    else:
        cluster.run_command("transfer-leadership", "--site", "1").check_returncode()
    if not wait_until(lambda: cluster.find_leader(1) != leader, 5):
        raise TimeoutError("site 1 kept its leader")
    time.sleep(0.3)


def check_block_result(case: Case) -> str:
    cluster = case.start_cluster(settings=SETTINGS)
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE TABLE reserve (site int, id int, kw int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    client.execute_sql("INSERT INTO reserve VALUES (0, 1, 100), (1, 1, 100), (2, 1, 100)")
    connection = psycopg2.connect(cluster.start_gateway())

    def fetch_value(query: str) -> object:
        try:
            with connection.cursor() as cursor:
                cursor.execute(query)
                return cursor.fetchone()[0]
        except psycopg2.errors.SerializationFailure:
            return "40001"

    if "two_statements" in case.arguments:
        fetch_value("SELECT kw FROM reserve WHERE site = 1 AND id = 1")
        change_leader(case, cluster)
        client.execute_sql("UPDATE reserve SET kw = kw + CASE site WHEN 1 THEN 100 ELSE -100 END WHERE site > 0")
        total = fetch_value(TOTAL_QUERY)
    else:
        with ThreadPoolExecutor() as executor:
            with client.begin_transaction(timeout=20, criticality=8) as transfer:
                transfer.execute_sql("UPDATE reserve SET kw = kw - 100 WHERE site = 2 AND id = 1")
                report = executor.submit(fetch_value, TOTAL_QUERY)
                if not wait_until(lambda: client.execute_sql(LOCK_QUERY).rows, 10):
                    raise TimeoutError("the report took no lock at site 1")
                time.sleep(0.3)
                change_leader(case, cluster)
                transfer.execute_sql("UPDATE reserve SET kw = kw + 100 WHERE site = 1 AND id = 1")
            total = report.result()
    connection.rollback()
    if client.execute_sql(TOTAL_QUERY).rows != [(300,)]:
        raise RuntimeError("the transfer did not preserve the total")
    if total not in (300, "40001"):
        raise PromiseBroken(f"one SELECT returned the total {total}, but every committed state has 300")
    return f"the SELECT gave {total}"


if __name__ == "__main__":
    run_case(check_block_result)
