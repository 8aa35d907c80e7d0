"""A cluster within the limit of 64 MiB of rules can be backed up while transactions continue.

Takes about 90 s.
Trigger:  rules that take over 10 s to compile (400,000 small ones, or, as here, fewer long ones), and ten writes a
second.
Expected: the backup succeeds.
Got:      "the scan's timestamp is no longer readable", without any fault: the backup compiles all rules
          again between choosing its timestamp and its first page, and a site retains a snapshot for 10 s.
Control:  a tenth of the rules.
"""

import contextlib
import time

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE counter (site int PRIMARY KEY, total int) WITH (site_column = site);
CREATE TABLE flow (site int, line int, v int, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE PROCEDURE do_nothing() LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;
"""
CONDITION = " OR ".join(f"NEW.v*2+1={value}" for value in range(400))


def check_backup(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client(request_timeout=30)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO counter VALUES (0, 0)", timeout=5)
    # A node compiles each rule twice, so this is about 18 s of compilation on any machine.
    end_time = time.monotonic() + (3.6 if case.is_control else 36)
    rule_count = 0
    while time.monotonic() < end_time and rule_count < 8000:
        client.apply_definitions(
            "".join(
                f"CREATE RULE rule_{line} AS ON UPDATE TO flow WHERE NEW.line = {line} AND ({CONDITION}) "
                "DO ALSO SELECT trigger_transaction(do_nothing());"
                for line in range(rule_count, rule_count + 50)
            )
        )
        rule_count += 50

    backup = cluster.spawn_command("backup", "backup", str(case.root / "grid.backup"))
    for _ in range(1200):
        if backup.poll() is not None:
            break
        with contextlib.suppress(case.firmdb.Error):
            client.execute_sql("UPDATE counter SET total = total + 1 WHERE site = 0")
        time.sleep(0.1)
    if backup.wait(1) != 0:
        raise PromiseBroken(f"with {rule_count} rules: {(cluster.root / 'backup.log').read_text().strip()}")
    return f"the backup of {rule_count} rules succeeded"


run_case(check_backup)
