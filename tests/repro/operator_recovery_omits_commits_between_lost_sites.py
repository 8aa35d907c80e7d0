"""docs/promises.md: a recovery reports the cross-site commits that it loses.

Trigger:  after a backup, a transaction at site 3 of five writes at sites 3 and 4, and is acknowledged. Both sites are
          lost, and recovered from the backup.
Expected: the report has a `lost` line for it, or says that its list is incomplete.
Got:      "Cross-site transactions: 0 half lost, 0 wholly lost", and only "local commits" are said to be unlisted. The
          surviving witnesses accepted the commit, but keep no ledger entry.
Control:  the transaction's home is site 0, which survives.
"""

import time

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = "CREATE TABLE feeder (site int PRIMARY KEY, is_open boolean) WITH (site_column = site)"
LOST_SITES = [3, 4]


def check_report(case: Case) -> None:
    cluster = case.start_cluster(site_count=5, replica_count=1)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (3, false), (4, false)")
    backup_file = write_backup(cluster)
    writer = client if case.is_control else cluster.connect_client(3)
    transaction_id = writer.execute_sql("UPDATE feeder SET is_open = true WHERE site IN (3, 4)").transaction_id

    for site in LOST_SITES:
        destroy_site(cluster, site)
    report = recover_sites(cluster, LOST_SITES, "backup", backup_file)
    time.sleep(1)
    expect_equal("is_open", client.execute_sql("SELECT is_open FROM feeder").rows, [(False,), (False,)])
    claims_no_loss = "0 wholly lost" in report and "complete" not in report and "between" not in report
    if f"lost {transaction_id} " not in report and claims_no_loss:
        raise PromiseBroken(f"transaction {transaction_id} is lost at sites 3 and 4, but the report is {report!r}")


run_case(check_report)
