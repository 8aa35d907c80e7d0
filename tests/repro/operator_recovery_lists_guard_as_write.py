"""docs/site-recovery.md: a `half_lost` transaction has writes at `lost_at` that are missing from the source.

Trigger: two transactions write only at site 1. One checks a row at site 2 with a guard, and the other updates a missing
row there. Then site 2 is recovered.
Expected: the report lists neither, because none of their writes is missing.
Got: `half_lost ... lost_at=2 kept_at=1`. The ledger has the participants, and does not say which of them only guarded.
Control: both rows are at site 1.
"""

import shutil
import time

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE account (site int PRIMARY KEY, balance bigint) WITH (site_column = site);
CREATE PROCEDURE add_credit(guarded_site int) LANGUAGE plpgsql AS $$ DECLARE guarded_balance bigint; BEGIN
    SELECT balance INTO guarded_balance FROM account WHERE site = guarded_site;
    IF guarded_balance < 0 THEN RAISE EXCEPTION 'overdrawn'; END IF;
    UPDATE account SET balance = balance + 1 WHERE site = 1;
END $$;
CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE open_breaker(breaker_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_open = true WHERE site = breaker_site;
    UPDATE account SET balance = 0 WHERE site = 1;
END $$;
"""
LOST_NODE = (2, 0)


def check_report(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO account VALUES (1, 5), (2, 5)")
    backup_file = str(cluster.root / "backup")
    cluster.run_command("backup", backup_file).check_returncode()
    client.call_procedure("add_credit", [1 if case.is_control else 2])
    client.call_procedure("open_breaker", [1 if case.is_control else 2])
    time.sleep(1)

    cluster.kill_nodes(LOST_NODE)
    shutil.rmtree(cluster.get_data_directory(LOST_NODE))
    cluster.start_nodes(LOST_NODE)
    report = cluster.run_command("site", "recover", "2", "--from", "backup", backup_file, "--accept-loss")
    report.check_returncode()
    expect_equal("half_lost lines", [line for line in report.stdout.splitlines() if line.startswith("half_lost")], [])


run_case(check_report)
