"""Runs the commands of this release on $FIRMDB_DATA_ARCHIVE, which an earlier one wrote."""

import json
import os
import re
import shutil
import subprocess
import unittest
from pathlib import Path

from archive_cluster import INITIAL_BALANCE
from cluster_test_case import EXECUTABLE, run_program
from upgrade_test import ArchiveTestCase

import firmdb


class OperationsTestCase(ArchiveTestCase):
    def read_tables(self) -> list[list[firmdb.Row]]:
        names = ("account", "ledger", "action", "sample")
        return [self.query_rows(f"SELECT * FROM {name}") for name in names]

    def write_and_read_tables(self) -> list[list[firmdb.Row]]:
        update = "UPDATE action SET capacity = capacity + 1"
        self.wait_until(lambda: self.assertIsNotNone(self.client.execute_sql(update, timeout=20)))
        return self.read_tables()

    def check_tables(self, expected: list[list[firmdb.Row]]) -> None:
        self.wait_until(lambda: self.assertEqual(self.read_tables(), expected))

    def stop_nodes(self) -> None:
        self.client.close()
        self.launcher.terminate()
        self.launcher.wait()

    def add_replica(self) -> None:
        """Appends node 1.3 to the cluster file. The launcher starts it."""
        text = re.sub(r"'([\d.]+):7405'", r"\g<0>, '\1:7410'", self.cluster_file.read_text())
        self.write_file("new.toml", text).rename(self.cluster_file)
        self.run_command("credentials", "init")
        self.run_command("replica", "add", "1.3")
        self.run_command("transfer-leadership", "--site=1", "--to=3")

    def start_with_empty_site(self, site: int) -> None:
        """Starts the stopped cluster with empty directories for `site`."""
        for directory in self.directory.glob(f"data/node-{site}.*"):
            shutil.rmtree(directory)
        command = [EXECUTABLE, "up", "--gateway-port=0", "--dashboard-port=0"]
        self.launcher = self.enterContext(
            subprocess.Popen([*command, "-C", self.cluster_file], stdout=subprocess.DEVNULL)
        )
        self.addCleanup(self.launcher.terminate)

    def run_recovery(self, site: int, *source: str | Path) -> subprocess.CompletedProcess[str]:
        arguments = ("site", "recover", str(site), "--accept-loss", "-C", self.cluster_file)
        return run_program(EXECUTABLE, *arguments, "--from", *source)

    def recover_site(self, site: int, *source: str | Path) -> None:
        """The source must have every commit of `site`."""
        reports: list[str] = []
        self.wait_until(lambda: reports.append(self.get_output(self.run_recovery(site, *source))))
        self.assertIn(": 0 half lost, 0 wholly lost", reports[0])
        self.client = self.enterContext(firmdb.Client(self.cluster_file))


class LostSiteTest(OperationsTestCase):
    def test_recovers_a_site_from_a_directory_that_was_not_upgraded(self) -> None:
        # In each archive, this replica has every acknowledged commit.
        replica = (self.directory / "data/node-2.1").rename(self.directory / "saved")
        self.start_with_empty_site(2)
        self.recover_site(2, "replica", replica)
        self.write_and_read_tables()
        self.check_transfers(
            json.loads((self.directory / "observed.json").read_text())["transfers"]
        )


@unittest.skipUnless("format5" in os.environ["FIRMDB_DATA_ARCHIVE"], "needs backup format 3")
class ArchivedBackupTest(OperationsTestCase):
    def test_recovers_a_site_and_reports_the_later_commits(self) -> None:
        self.start_with_empty_site(2)
        source, reports = ("backup", self.directory / "backup"), []
        self.wait_until(lambda: reports.append(self.get_output(self.run_recovery(2, *source))))
        self.assertRegex(reports[0], r": [1-9]\d* half lost")
        self.client = self.enterContext(firmdb.Client(self.cluster_file))
        self.write_and_read_tables()
        balances = self.query_rows("SELECT balance FROM account WHERE site = 2")
        self.assertEqual(balances, [(INITIAL_BALANCE,)] * 3)


class CommandsTest(OperationsTestCase):
    def test_commands_keep_every_row(self) -> None:
        self.start_nodes()
        self.wait_until(lambda: self.assertFalse(self.query_rows("SELECT * FROM firmdb_locks")))
        tables = self.write_and_read_tables()
        status = run_program(EXECUTABLE, "upgrade", "status", "-C", self.cluster_file)
        self.assertEqual(status.returncode, 3, status.stdout)
        self.wait_until(lambda: self.run_command("upgrade", "finalize"))
        self.wait_until(lambda: self.run_command("upgrade", "status"))

        self.add_replica()
        self.check_tables(tables)

        backup_file = self.directory / "new.backup"
        self.run_command("backup", backup_file)
        self.stop_nodes()
        self.start_with_empty_site(0)
        if self.data_format < 5:
            source = ("backup", self.directory / "backup")
            self.wait_until(
                lambda: self.assertIn("an earlier release", self.run_recovery(0, *source).stderr)
            )
        self.recover_site(0, "backup", backup_file)
        self.check_tables(tables)

        tables = self.write_and_read_tables()
        self.run_command("transfer-leadership", "--site=2", "--to=0")
        self.check_tables(tables)
        self.stop_nodes()
        replica = (self.directory / "data/node-2.0").rename(self.directory / "saved")
        self.start_with_empty_site(2)
        self.recover_site(2, "replica", replica)
        self.check_tables(tables)

        self.run_command("backup", backup_file)
        self.stop_nodes()
        shutil.rmtree(self.directory / "data")
        self.start_nodes()
        self.run_command("restore", backup_file)
        self.check_tables(tables)
        self.check_definitions_and_values()
