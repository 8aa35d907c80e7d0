"""After a bulk load, one change of leader stops the site.

docs/promises.md: a failover takes about 15 ms, and intents are released by the deadline + 20 ms.
docs/replication.md: a running majority keeps a shard available, and a handover takes 2 ms.

Trigger: for 25 s, four threads upsert a table of a million rows in transactions of 2,000, with default settings. The
load ends, and the operator runs `firmdb transfer-leadership`. A leader's crash or restart has the same effect.
Expected: the site commits again at once; this script allows 3 s.
Got: it commits nothing for tens of seconds. Transactions of over 512 rows are acknowledged faster than their writes
are applied, and nothing bounds that backlog. Each new leader indexes all of it in one step, and is deposed meanwhile.
Control: the transactions have 500 rows.
"""

import time

from checkers.storage_support import BULK_SCHEMA, run_bulk_load
from harness import PromiseBroken, run_case

LOAD_SECONDS = 25
MAX_OUTAGE_SECONDS = 3
MIN_OBSERVED_SECONDS, MAX_OBSERVED_SECONDS = 8, 40
CRITICAL_WRITE = "UPDATE forecast SET kw = kw + 1 WHERE site = 0 AND id = -1"


def check_failover(case):
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(BULK_SCHEMA)
    client.execute_sql("INSERT INTO forecast VALUES (0, -1, 0)")
    unapplied_count = run_bulk_load(case, client, 500 if case.is_control else 2000, LOAD_SECONDS)

    cluster.spawn_command("transfer", "transfer-leadership", "--site", "0")
    committed_at = start_time = time.monotonic()
    longest_outage = 0.0
    while (now := time.monotonic()) < start_time + MAX_OBSERVED_SECONDS and (
        now < start_time + MIN_OBSERVED_SECONDS or now > committed_at + 0.2
    ):
        try:
            client.execute_sql(CRITICAL_WRITE, timeout=0.5, criticality=15)
            committed_at = time.monotonic()
        except case.firmdb.Error:
            longest_outage = max(longest_outage, time.monotonic() - committed_at)
        time.sleep(0.05)
    summary = (
        f"{unapplied_count} acknowledged writes were unapplied; the site committed nothing for {longest_outage:.1f} s"
    )
    if longest_outage > MAX_OUTAGE_SECONDS:
        raise PromiseBroken(f"{summary}:\n{cluster.run_command('status').stdout}")
    assert sum(cluster.read_log(node).count("leadership_gained") for node in cluster.nodes) > 1, "no change of leader"
    return summary


if __name__ == "__main__":
    run_case(check_failover)
