"""`firmdb backup` and `firmdb restore` on clusters whose sites are lost, cut off or at a limit."""

import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cluster_test_case import EXECUTABLE, TIMEOUT_SECONDS, format_cluster_file, run_program

import firmdb

SITES = (0, 1, 2)
TABLE = """CREATE TABLE {} (site int, id int, note text, PRIMARY KEY (site, id))
    WITH (site_column = site);"""
SCHEMA = f"""
{TABLE.format("account")} {TABLE.format("alarm")} {TABLE.format("action")}
CREATE PROCEDURE record_action(p_id int) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO action VALUES (0, p_id); END $$;
CREATE RULE trip AS ON INSERT TO alarm
    DO ALSO SELECT trigger_transaction(record_action(NEW.id), coupling => 'immediate');
"""


class BackupTest(unittest.TestCase):
    """Each test has three sites of one replica, with SCHEMA and one account each."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.backup_file = self.directory / "backup"
        self.cluster_file = self.directory / "cluster.toml"
        self.cluster_file.write_text(
            f"{format_cluster_file()}\n[engine]\nrow_memory_limit_bytes = 33554432\n"
        )
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.addCleanup(lambda: self.stop_sites(*self.nodes))
        self.run_successfully("credentials", "init")
        self.start_cluster()
        self.client.apply_definitions(SCHEMA)
        self.execute_sql("INSERT INTO account VALUES (0, 0), (1, 1), (2, 2)")

    def start_site(self, site: int, cluster_file: Path | None = None) -> None:
        command = [
            EXECUTABLE,
            "node",
            "--node",
            f"{site}.0",
            "-C",
            cluster_file or self.cluster_file,
        ]
        self.nodes[site] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        self.connect_client(site).close()

    def stop_sites(self, *sites: int) -> None:
        for site in sites:
            node = self.nodes.pop(site)
            node.kill()
            node.wait()

    def erase_sites(self, *sites: int) -> None:
        self.stop_sites(*(site for site in sites if site in self.nodes))
        for site in sites:
            shutil.rmtree(self.directory / f"data/node-{site}.0")

    def connect_client(self, site: int) -> firmdb.Client:
        return firmdb.Client(self.cluster_file, site=site, request_timeout=TIMEOUT_SECONDS)

    def start_cluster(self) -> None:
        for site in SITES:
            self.start_site(site)
        self.client = self.enterContext(self.connect_client(0))

    def cut_off_site_2(self) -> None:
        """Restart site 2 with wrong addresses of the other sites. Clients still reach it."""
        # This write follows the outcome of the setup's INSERT in the site's log.
        self.execute_sql(
            "UPDATE account SET note = lower(note) WHERE site = 2",
            client=self.enterContext(self.connect_client(2)),
        )
        wrong_file = self.directory / "wrong.toml"
        text = self.cluster_file.read_text()
        wrong_file.write_text(text.replace(":7400", ":7410").replace(":7401", ":7411"))
        self.stop_sites(2)
        self.start_site(2, wrong_file)

    def write_file_without_site_2(self) -> Path:
        text = self.cluster_file.read_text()
        old_file = self.directory / "old.toml"
        old_file.write_text(text[: text.rindex("[[sites]]")] + text[text.index("[process]") :])
        return old_file

    def run_successfully(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        result = run_program(EXECUTABLE, *arguments, "-C", self.cluster_file)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result

    def expect_failed_backup(
        self, cause: str, *options: str, cluster_file: Path | None = None
    ) -> None:
        previous_bytes = self.backup_file.read_bytes()
        result = run_program(
            EXECUTABLE,
            "backup",
            *options,
            self.backup_file,
            "-C",
            cluster_file or self.cluster_file,
        )
        self.assertEqual(result.returncode, 1, result.stdout)
        self.assertRegex(result.stderr, cause)
        self.assertEqual(self.backup_file.read_bytes(), previous_bytes)

    def write_backup(self, *options: str) -> None:
        self.run_successfully("backup", *options, self.backup_file)

    def replace_cluster(self, *backup_options: str) -> str:
        """Back up, restore into an erased cluster, and return the restore's warnings."""
        self.write_backup(*backup_options)
        self.erase_sites(*SITES)
        self.start_cluster()
        return self.run_successfully("restore", self.backup_file).stderr

    def execute_sql(
        self, statement: str, *parameters, client: firmdb.Client | None = None
    ) -> list[tuple]:
        """Repeat `statement` while a site that has just started, or a busy machine, aborts it."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                return (
                    (client or self.client)
                    .execute_sql(statement, parameters, timeout=50, criticality=15)
                    .rows
                )
            except firmdb.Error as error:
                is_transient = error.reason in {"site_unreachable", "overload", "conflict"}
                if not is_transient or time.monotonic() > deadline:
                    raise
                time.sleep(0.05)

    def wait_until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.02)

    def test_backup_starts_again_if_its_snapshot_becomes_unreadable(self) -> None:
        for first in range(1000, 41_000, 1000):
            values = ", ".join(f"(0, {key})" for key in range(first, first + 1000))
            self.execute_sql(f"INSERT INTO account VALUES {values}")
        self.client.apply_definitions(TABLE.format("report"))
        command = [EXECUTABLE, "backup", self.backup_file, "-C", self.cluster_file]
        backup = self.enterContext(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        self.addCleanup(backup.kill)
        while backup.poll() is None and not any(self.directory.glob("*.partial")):
            time.sleep(0.001)
        backup.send_signal(signal.SIGSTOP)
        self.client.apply_definitions(f"DROP TABLE report; {TABLE.format('report')}")
        backup.send_signal(signal.SIGCONT)
        errors = backup.communicate()[1]
        self.assertEqual(backup.returncode, 0, errors)

        self.erase_sites(*SITES)
        self.start_cluster()
        self.run_successfully("restore", self.backup_file)
        self.assertEqual(self.execute_sql("SELECT count(*) FROM account"), [(40_003,)])

    def test_restored_table_keeps_its_history_option(self) -> None:
        self.client.apply_definitions(
            """CREATE TABLE pmu (site int PRIMARY KEY, at timestamptz)
                WITH (site_column = site, time_column = at, valid_for = '1min');
            ALTER TABLE pmu SET (history = '5min')"""
        )
        self.replace_cluster()
        rows = [(1, datetime.now(UTC)), (1, datetime.now(UTC))]
        self.client.publish_readings("pmu", rows)
        self.assertEqual(self.execute_sql("SELECT * FROM pmu_history"), rows)

    def test_erased_site_fails_the_backup(self) -> None:
        self.write_backup()
        self.erase_sites(0)
        self.start_site(0)
        # The site may not have heard of its predecessor yet.
        self.expect_failed_backup(
            "different incarnations of site 0|site 0 has started on empty disks"
        )

    def test_erased_cluster_does_not_replace_a_backup(self) -> None:
        self.write_backup()
        self.erase_sites(*SITES)
        self.start_cluster()
        self.expect_failed_backup("is not replaced")

    def test_outdated_cluster_file_fails_the_backup(self) -> None:
        self.write_backup()
        self.expect_failed_backup("knows 3 sites", cluster_file=self.write_file_without_site_2())

    def test_event_export_has_the_sites_that_its_cluster_file_lacks(self) -> None:
        self.execute_sql("CALL disarm_rule('trip')")
        self.wait_until(
            lambda: self.execute_sql("SELECT 1 FROM firmdb_rule_changes WHERE site = 2")
        )
        statement = "COPY firmdb_rule_changes (site, action) TO STDOUT"
        result = run_program(
            EXECUTABLE, "sql", "-C", self.write_file_without_site_2(), "-c", statement
        )
        self.assertIn("2\tdisarm", result.stdout, result.stderr)

    def test_site_with_an_older_catalog_fails_the_backup(self) -> None:
        self.write_backup()
        self.cut_off_site_2()
        self.client.apply_definitions("DROP TABLE account;" + TABLE.format("account"))
        self.expect_failed_backup("site 2 has catalog version 1")

    def test_skips_a_lost_site(self) -> None:
        self.write_backup()
        self.stop_sites(0)
        self.expect_failed_backup("name a new file", "--skip-site", "0")
        self.expect_failed_backup("the sites are 0 to 2", "--skip-site", "3")
        self.backup_file.unlink()
        self.assertIn(
            "lacks the rows and hold-offs of site 0", self.replace_cluster("--skip-site", "0")
        )
        self.assertEqual(self.execute_sql("SELECT id FROM account"), [(1,), (2,)])

    def test_replaces_the_target_of_a_symbolic_link(self) -> None:
        target = self.directory / "target"
        target.touch()
        self.backup_file.symlink_to(target)
        self.write_backup()
        self.assertGreater(target.stat().st_size, 0)

    def test_rule_that_a_cut_off_site_disarmed_can_be_armed_again(self) -> None:
        self.cut_off_site_2()
        with self.connect_client(2) as client:
            self.execute_sql("CALL disarm_rule('trip')", client=client)
        self.replace_cluster()
        self.execute_sql("INSERT INTO alarm VALUES (0, 1)")
        self.execute_sql("CALL arm_rule('trip')")
        self.execute_sql("INSERT INTO alarm VALUES (0, 2)")
        self.assertEqual(self.execute_sql("SELECT id FROM action"), [(2,)])

    def test_actuator_acknowledges_the_gap_of_a_restore(self) -> None:
        self.replace_cluster()
        with self.client.follow_changes(cursor="bay", raise_on_silence=False) as changes:
            with self.assertRaises(firmdb.StreamGapError) as gap:
                changes.read_record(TIMEOUT_SECONDS)
            changes.acknowledge(gap.exception)
        self.execute_sql("INSERT INTO account VALUES (0, 7) ON CONFLICT DO NOTHING")
        with self.client.follow_changes(cursor="bay", raise_on_silence=False) as changes:
            self.assertEqual(next(changes).row, (0, 7, None))

    def test_restores_a_hold_off(self) -> None:
        self.client.apply_definitions("""
            CREATE TABLE flow (site int PRIMARY KEY, id int, at timestamptz)
                WITH (site_column = site, time_column = at, valid_for = '50s');
            CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT
                trigger_transaction(record_action(NEW.id), hold_off => '1 day',
                    deadline => '40s')""")
        query = "SELECT reason FROM firmdb_transactions WHERE site = 0 AND rule_name = 'overload'"
        self.client.publish_readings("flow", [(0, 1, datetime.now(UTC))])
        self.wait_until(lambda: self.execute_sql("SELECT id FROM action WHERE site = 0"))
        self.replace_cluster()
        self.client.publish_readings("flow", [(0, 2, datetime.now(UTC))])
        self.wait_until(lambda: self.execute_sql(query))
        self.assertEqual(self.execute_sql(query), [("held_off",)])

    def test_restore_cancels_each_pending_step_once(self) -> None:
        self.client.apply_definitions("""
            CREATE TABLE flow (site int PRIMARY KEY, id int, at timestamptz)
                WITH (site_column = site, time_column = at, valid_for = '50s');
            CREATE PROCEDURE trip_line(p_id int) LANGUAGE plpgsql AS $$ BEGIN
                PERFORM trigger_transaction(record_action(p_id));
                PERFORM trigger_transaction(record_action(2), delay => '1h', idempotency_key => 2);
                PERFORM trigger_transaction(record_action(3), delay => '1h', idempotency_key => 3,
                    site => 1);
            END $$;
            CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.id > 0 DO ALSO SELECT
                trigger_transaction(trip_line(NEW.id), deadline => '40s')""")
        self.client.publish_readings("flow", [(0, 1, datetime.now(UTC))])
        self.wait_until(lambda: self.execute_sql("SELECT id FROM action WHERE site = 0"))
        self.assertIn("pending during the backup do not run (2 in all)", self.replace_cluster())
        query = "SELECT procedure_name, status FROM firmdb_transactions WHERE reason = 'canceled'"
        self.assertEqual(self.execute_sql(query), [("record_action", "aborted")] * 2)
        self.assertEqual(self.execute_sql("SELECT id FROM action"), [(1,)])

    def test_restores_episodes_and_their_failed_keys(self) -> None:
        self.client.apply_definitions("""
            CREATE TABLE flow (site int, id int, mw int, at timestamptz, PRIMARY KEY (site, id))
                WITH (site_column = site, time_column = at, valid_for = '50s');
            CREATE RULE dropped AS ON UPDATE TO flow DO ALSO SELECT
                trigger_transaction(record_action(0));
            CREATE PROCEDURE check_line(p_mw int) LANGUAGE plpgsql AS $$ BEGIN
                PERFORM trigger_transaction(record_action(p_mw), idempotency_key => 'first');
                PERFORM trigger_transaction(record_action(2), idempotency_key => 'second');
            END $$;
            CREATE RULE single AS ON UPDATE TO flow WHERE NEW.id = 0 AND NEW.mw > 0 DO ALSO SELECT
                trigger_transaction(record_action(NEW.mw), repeat => 'once', deadline => '40s');
            CREATE RULE retried AS ON UPDATE TO flow WHERE NEW.id = 1 AND NEW.mw > 0 DO ALSO SELECT
                trigger_transaction(check_line(NEW.mw), deadline => '40s')""")
        self.client.apply_definitions("DROP RULE dropped ON flow")

        def publish_and_await_actions(mw_by_id: dict[int, int], expected_ids: list[int]) -> None:
            rows = [(1, sensor, mw, datetime.now(UTC)) for sensor, mw in mw_by_id.items()]
            self.client.publish_readings("flow", rows)
            query = "SELECT id FROM action WHERE site = 0 ORDER BY id"
            self.wait_until(lambda: [row[0] for row in self.execute_sql(query)] == expected_ids)

        # This row makes the second child fail.
        self.execute_sql("INSERT INTO action VALUES (0, 2)")
        publish_and_await_actions({0: 10, 1: 11}, [2, 10, 11])
        self.wait_until(lambda: self.execute_sql("SELECT 1 FROM firmdb_failed_actions"))
        self.replace_cluster()
        self.execute_sql("DELETE FROM action WHERE site = 0 AND id = 2")
        publish_and_await_actions({0: 20, 1: 21}, [2, 10, 11])
        publish_and_await_actions({0: 0, 1: 0}, [2, 10, 11])
        publish_and_await_actions({0: 30}, [2, 10, 11, 30])

    def test_restored_rule_has_its_window_setting_and_step(self) -> None:
        self.client.apply_definitions("""
            CREATE TABLE flow (site int, id int, mw float8, at timestamptz, PRIMARY KEY (site, id))
                WITH (site_column = site, time_column = at, valid_for = '30s');
            CREATE PROCEDURE record_all(p_ids int[]) LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO action SELECT 0, id FROM unnest(p_ids) id; END $$;
            CREATE RULE overload AS ON UPDATE TO flow WHERE window_avg(NEW.mw, '20ms')
                > (SELECT note::float8 FROM account WHERE site = NEW.site AND id = NEW.id)
            DO ALSO SELECT trigger_transaction(record_all(ARRAY[NEW.id, NEW.mw::int]),
                delay => '50ms', deadline => '30s');""")
        self.execute_sql("UPDATE account SET note = '100' WHERE site = 0")
        self.replace_cluster()
        self.assertEqual(run_program(EXECUTABLE, "check-rules", self.backup_file).returncode, 0)

        start_time = datetime.now(UTC) - timedelta(seconds=1)
        rows = [
            (0, 0, mw, start_time + timedelta(milliseconds=10 * index))
            for index, mw in enumerate((500.0, 0.0, 150.0, 60.0))
        ]
        with self.client.follow_changes(0, raise_on_silence=False) as stream:
            self.client.publish_readings("flow", rows)
            changes = [stream.read_record(timeout=TIMEOUT_SECONDS) for _ in range(2)]
        self.assertCountEqual([change.row[1] for change in changes if change], [0, 60])

    def test_check_rules_lists_the_rules_of_an_earlier_release_that_cannot_retry(self) -> None:
        self.run_successfully("backup", self.backup_file)
        self.assertEqual(run_program(EXECUTABLE, "check-rules", self.backup_file).returncode, 0)
        self.backup_file = Path(__file__).with_name("format2-unretryable.backup")
        result = run_program(EXECUTABLE, "check-rules", self.backup_file)
        self.assertEqual(result.returncode, 3, result.stderr)
        self.assertRegex(
            result.stdout,
            "^rule debit: .* writes reserve .*\nrule loop: .*idempotency_key.*\n2 of 3",
        )
        self.erase_sites(*SITES)
        self.start_cluster()
        self.run_successfully("restore", self.backup_file)
        warning = "rule debit: procedure debit_and_shed"
        self.wait_until(
            lambda: warning in run_program(EXECUTABLE, "status", "-C", self.cluster_file).stdout
        )

    def test_restores_procedures_that_exceed_a_request(self) -> None:
        procedure = "CREATE OR REPLACE PROCEDURE {} LANGUAGE plpgsql AS $$ BEGIN {} END $$;"
        for name in ("first", "second"):
            self.client.apply_definitions(procedure.format(f"{name}_step(n int)", ""))
        for name, other in (("first", "second"), ("second", "first")):
            body = f"IF n > 0 THEN CALL {other}_step(n - 1); ELSE CALL record_action(7); END IF;"
            body += " " * 700_000
            self.client.apply_definitions(procedure.format(f"{name}_step(n int)", body))
        self.replace_cluster()
        self.execute_sql("CALL first_step(3)")
        self.assertEqual(self.execute_sql("SELECT id FROM action"), [(7,)])

    def test_restores_rows_that_an_insert_would_reject(self) -> None:
        self.execute_sql("UPDATE account SET note = $1 WHERE site = 1", "x" * 65_000)
        self.client.apply_definitions(f"""
            ALTER TABLE account ADD COLUMN footer text DEFAULT '{"y" * 900}';
            CREATE TABLE asset (site int, code int CHECK (code IN {tuple(range(3000))}),
                PRIMARY KEY (site, code)) WITH (site_column = site)""")
        for first in range(2400, 3000, 50):
            self.execute_sql(
                f"INSERT INTO asset VALUES {', '.join(f'(0, {first + i})' for i in range(50))}"
            )
        self.assertIn("restored row (1, 1) of account", self.replace_cluster())
        self.assertEqual(self.execute_sql("SELECT count(*) FROM asset"), [(600,)])
        self.assertEqual(
            self.execute_sql("SELECT length(note) FROM account WHERE site = 1"), [(65_000,)]
        )

    def test_restores_a_site_above_the_memory_limit_of_criticality_0(self) -> None:
        # 1,520 rows of about 20,500 bytes take 93% of the limit.
        for first in range(0, 1520, 40):
            self.execute_sql(
                f"DO $$ BEGIN FOR i IN {first}..{first + 39} LOOP "
                "INSERT INTO action VALUES (0, i, repeat('x', 16000)); END LOOP; END $$"
            )
        self.replace_cluster()
        self.assertEqual(self.execute_sql("SELECT count(*) FROM action"), [(1520,)])

    def test_timer_starts_after_all_rules_exist(self) -> None:
        rule = "CREATE RULE {} AS ON {} DO ALSO SELECT trigger_transaction({});"
        self.client.apply_definitions(
            "CREATE PROCEDURE do_nothing() LANGUAGE plpgsql AS 'BEGIN END';"
            + rule.format("tick", "UPDATE TO firmdb_timer", "do_nothing(), repeat => '1s'")
        )
        for index in range(3):
            event = f"DELETE TO alarm {' ' * 300_000}"
            self.client.apply_definitions(rule.format(f"late_{index}", event, "do_nothing()"))
        self.replace_cluster()
        query = "SELECT name, action FROM firmdb_rule_changes WHERE site = 0 ORDER BY sequence"
        self.assertEqual(self.execute_sql(query)[-1], ("tick", "enable"))
