"""A backup of a cluster whose clocks were once ahead must restore like any other.

Trigger:  the clocks are 8 hours ahead and are corrected, so that timestamps and ids lead Unix time. A transaction
          commits, a backup is taken, and it is restored.
Expected: `outcome` (default): get_outcome never calls that transaction, whose row is restored, aborted. `timer`: a
          timer rule fires in the period of the restore, which is later than that of the backup.
Got:      get_outcome answers `aborted` with `no_effect`, which says that a retry is safe. The timer skips that period.
Control:  the clocks do not step.
"""

import time

from checkers.clock_offset import set_clock_offset
from harness import Case, PromiseBroken, expect_equal, run_case

PERIOD_SECONDS = 10
STEP_SECONDS = 8 * 3600
SCHEMA = """
CREATE TABLE ledger (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE tick (site int, fired_at timestamptz, PRIMARY KEY (site, fired_at)) WITH (site_column = site);
CREATE PROCEDURE write_tick() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO tick VALUES (0, event_time()); END $$;
"""
TIMER = f"""CREATE RULE tick AS ON UPDATE TO firmdb_timer
    DO ALSO SELECT trigger_transaction(write_tick(), repeat => '{PERIOD_SECONDS}s')"""


def check_restore(case: Case) -> None:
    options = {"site_count": 1, "replica_count": 1, "settings": "preallocated_log_bytes = 4096\n"}
    source = case.create_cluster(**options)
    source.start_nodes((0, 0), environment=set_clock_offset(source.root, 0 if case.is_control else STEP_SECONDS))
    assert source.wait_until_healthy()
    source.run_command("sql", "-c", SCHEMA).check_returncode()
    set_clock_offset(source.root, 0)
    time.sleep(2)
    with source.connect_client() as client:
        client.apply_definitions(TIMER)
        transaction_id = client.execute_sql("INSERT INTO ledger VALUES (0, 1)").transaction_id
    backup_file = str(case.root / "grid.backup")
    source.run_command("backup", backup_file).check_returncode()
    source.close()

    target = case.start_cluster(**options)
    if "timer" in case.arguments:
        time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS + 0.5)
    period = time.time() // PERIOD_SECONDS
    target.run_command("restore", backup_file).check_returncode()
    client = target.connect_client()
    assert list(client.scan_table("ledger")) == [(0, 1)]
    if "timer" in case.arguments:
        assert time.time() // PERIOD_SECONDS == period
        time.sleep(2)
        periods = [fired_at.timestamp() // PERIOD_SECONDS for _, fired_at in client.scan_table("tick")]
        expect_equal("firings in the period of the restore", periods.count(period), 1)
        return
    started_at = time.monotonic()
    while time.monotonic() < started_at + 10:
        try:
            outcome = client.get_outcome(transaction_id)
            status, reason = outcome.status, outcome.reason
        except case.firmdb.Error as error:
            status, reason = type(error).__name__, error.reason
        if status in ("aborted", "refused"):
            raise PromiseBroken(
                f"{time.monotonic() - started_at:.0f} s after the restore, a restored commit is {status} with {reason}"
            )
        if reason != "in_progress":
            return
        time.sleep(1)


run_case(check_restore)
