"""docs/site-recovery.md, The report: a commit whose writes are missing at one shard and kept at another is `half_lost`.

Only "commits of one lost shard that at most read elsewhere" are said to be unlisted.

Trigger:  shard 2-1 is lost for good, and the operator follows the manual: `backup --skip-shard 2-1`, and a recovery of
          the site from that file. Acknowledged transactions had written at 2-1 and at its healthy sibling.
Expected: the report lists them, or says that its list of commits between shards is incomplete.
Got:      "0 half lost". Each keeps its write at the sibling, and loses the other. The report says of the sibling that
          it loses only commits after the backup, so nothing tells the operator which rows to repair.
Control:  the kept half is at site 1.
"""

import re
import time

from checkers.cluster_support import ShardedCluster, retry_call
from harness import Case, PromiseBroken, run_case

SCHEMA = """CREATE TABLE entry (site int, account int, id int, amount int, PRIMARY KEY (site, account, id))
WITH (site_column = site, shard_column = account, shard_range_size = 1)"""
TRANSFER_COUNT = 10


def check_report(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 2], [1, 1, 1])
    cluster.start_all()
    client = cluster.connect_client(2)
    client.apply_definitions(SCHEMA)
    statement = f"INSERT INTO entry VALUES ({1 if case.is_control else 2}, 0, $1, 100), (2, 1, $1, -100)"
    transaction_ids = {client.execute_sql(statement, [number]).transaction_id for number in range(TRANSFER_COUNT)}
    time.sleep(2)

    cluster.destroy_nodes("2-1.0")
    backup_file = cluster.root / "grid.backup"
    cluster.run_command("backup", backup_file, "--skip-shard", "2-1").check_returncode()
    cluster.destroy_nodes("2.0")
    cluster.start_nodes("2.0", "2-1.0")
    result = cluster.run_command("site", "recover", 2, "--from", "backup", backup_file, "--accept-loss")
    result.check_returncode()
    print(result.stdout)

    reader = cluster.connect_client(0)
    rows = retry_call(case, lambda: reader.execute_sql("SELECT count(*), sum(amount) FROM entry").rows)
    assert rows == [(TRANSFER_COUNT, 100 * TRANSFER_COUNT)], rows
    unlisted_ids = transaction_ids - set(re.findall(r"(?m)^half_lost (\S+)", result.stdout))
    if unlisted_ids and not re.search("incomplete|complete only", result.stdout):
        raise PromiseBroken(f"{len(unlisted_ids)} half-lost commits are unlisted; the sum is {rows[0][1]}, not 0")
    return "the report lists the half-lost commits"


run_case(check_report)
