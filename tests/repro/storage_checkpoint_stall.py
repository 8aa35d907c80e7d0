"""docs/replication.md#checkpoints-and-catch-up: a checkpoint is written in bounded steps.

Trigger: a table of 6,000,000 small rows is dropped, and its rows are collected. Ordinary writes then cause
checkpoints.
Expected: a checkpoint of this almost empty site does not block the shard's thread.
Got: every checkpoint scans all free row slots in one step, and blocks it for longer than the election timeout.
The measure is the CPU time of that thread during one transaction.
Control: a table of 1,000 rows.
"""

import concurrent.futures
import os
import time
from pathlib import Path

from harness import Case, PromiseBroken, run_case

BATCH_ROW_COUNT = 1000
INSERT_BATCH = "INSERT INTO large SELECT 0, $1::int + id FROM offsets WHERE site = 0"
MAX_STALL_SECONDS = 0.0125


def check_checkpoint_stall(case: Case) -> str:
    replica_count = 3 if "--three-replicas" in case.arguments else 1
    cluster = case.start_cluster(site_count=1, replica_count=replica_count)
    client = cluster.connect_client()
    client.apply_definitions("""
        CREATE TABLE large (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
        CREATE TABLE offsets (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
        CREATE TABLE t (site int PRIMARY KEY, body text) WITH (site_column = site)""")
    client.execute_sql("INSERT INTO t VALUES (0, '')")

    def execute_all(statement: str, parameters: range) -> None:
        def execute_until_committed(parameter: int) -> None:
            for _ in range(100):
                try:
                    client.execute_sql(statement, [parameter])
                    return
                except case.firmdb.RefusedError:
                    time.sleep(0.01)
            raise TimeoutError(statement[:40])

        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            list(pool.map(execute_until_committed, parameters))

    client.execute_sql("INSERT INTO offsets VALUES " + ", ".join(f"(0, {offset})" for offset in range(BATCH_ROW_COUNT)))
    execute_all(INSERT_BATCH, range(0, 1000 if case.is_control else 6_000_000, BATCH_ROW_COUNT))
    client.apply_definitions("DROP TABLE large")
    # Each new row lets the site collect 16 dropped ones.
    for _ in range(12):
        client.apply_definitions(
            "CREATE TABLE large (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
        )
        execute_all(INSERT_BATCH, range(0, 40_000, BATCH_ROW_COUNT))
        client.apply_definitions("DROP TABLE large")

    def read_cpu_seconds() -> list[float]:
        paths = [Path(f"/proc/{process.pid}/schedstat") for process in cluster.processes.values()]
        return [int(path.read_text().split()[0]) / 1e9 for path in paths]

    def count_elections() -> int:
        return sum(cluster.read_log(node).count("leadership_gained") for node in cluster.nodes)

    stalls, unknown_count, first_election_count = [], 0, count_elections()
    previous_seconds = read_cpu_seconds()
    for _ in range(12_000):
        if len(stalls) == 3:
            break
        try:
            client.execute_sql(
                "UPDATE t SET body = $1 WHERE site = 0", [os.urandom(30000).hex()], timeout=0.05, criticality=15
            )
        except case.firmdb.Error as error:
            unknown_count += isinstance(error, case.firmdb.OutcomeUnknownError)
            client.execute_sql("SELECT 1", criticality=15)
        seconds = read_cpu_seconds()
        stall = max(after - before for before, after in zip(previous_seconds, seconds, strict=True))
        if stall > MAX_STALL_SECONDS:
            stalls.append(round(stall * 1000))
        previous_seconds = seconds
    summary = (
        f"CPU ms of the stalls: {stalls}; {unknown_count} unknown outcomes; "
        f"{count_elections() - first_election_count} elections"
    )
    if len(stalls) >= 3:
        raise PromiseBroken(summary)
    return summary


run_case(check_checkpoint_stall)
