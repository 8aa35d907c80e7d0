"""A restored cluster continues from the backup with all of its rules.

Trigger:  the rules have over 256 KiB of text, so a restore creates them in several scripts. An
          early one is a timer that updates a counter. A late one is an `immediate` rule that copies
          each such update to a second table, so the two are always equal. No client connects.
Expected: they are equal after the restore.
Got:      the timer runs from the first script on, and its commits fire no rule of a later script.
Control:  the rules fit one script.
"""

import time

from harness import Case, expect_equal, run_case

SETTINGS = "preallocated_log_bytes = 4096\n"
SCHEMA = """
CREATE TABLE flow (site int, id int, mw float8, at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = at, valid_for = '1s');
CREATE TABLE meter (site int PRIMARY KEY, total int) WITH (site_column = site);
CREATE TABLE ledger (site int PRIMARY KEY, total int) WITH (site_column = site);
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS 'BEGIN END';
CREATE PROCEDURE advance_meter() LANGUAGE plpgsql AS
    'BEGIN UPDATE meter SET total = total + 1 WHERE site = 0; END';
CREATE PROCEDURE advance_ledger() LANGUAGE plpgsql AS
    'BEGIN UPDATE ledger SET total = total + 1 WHERE site = 0; END';
CREATE RULE tick AS ON UPDATE TO firmdb_timer
    DO ALSO SELECT trigger_transaction(advance_meter(), repeat => '20ms', deadline => '1s');
"""
SENSOR_RULE = """CREATE RULE line_{0} AS ON UPDATE TO flow WHERE NEW.id = {0} AND NEW.mw > 900
    DO ALSO SELECT trigger_transaction(check_line());"""
LEDGER_RULE = """CREATE RULE copy_update AS ON UPDATE TO meter
    DO ALSO SELECT trigger_transaction(advance_ledger(), coupling => 'immediate')"""
DIFFERENCE_QUERY = "SELECT m.total - l.total FROM meter m JOIN ledger l USING (site)"


def check_totals(case: Case) -> None:
    source = case.start_cluster(site_count=1, replica_count=1, settings=SETTINGS)
    backup_file = str(case.root / "grid.backup")
    with source.connect_client() as client:
        client.apply_definitions(SCHEMA)
        rule_count = 100 if case.is_control else 6000
        client.apply_definitions("".join(map(SENSOR_RULE.format, range(rule_count))))
        client.apply_definitions(LEDGER_RULE)
        client.execute_sql("INSERT INTO ledger VALUES (0, 0)")
        time.sleep(1.5)
        client.execute_sql("INSERT INTO meter VALUES (0, 0)")
        time.sleep(0.5)
        source.run_command("backup", backup_file).check_returncode()
        assert client.execute_sql(DIFFERENCE_QUERY).rows == [(0,)]
    source.close()

    target = case.start_cluster(site_count=1, replica_count=1, settings=SETTINGS)
    target.run_command("restore", backup_file).check_returncode()
    with target.connect_client() as client:
        expect_equal("meter less ledger", client.execute_sql(DIFFERENCE_QUERY).rows, [(0,)])


run_case(check_totals)
