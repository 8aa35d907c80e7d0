"""Upgrades of directories that this build cannot use, that have an older past, or that are missing.

| Archive | Written by |
|---|---|
| format2-after-format1 | 58258ad in format 1, and then by 5550092 without a new checkpoint |
| format2-unusable | 5550092 (`all_columns`) and 95035a9, which has other records (`late_format`) |
| format3-without-history | ea20d5c, whose checkpoints have no site history |
"""

import contextlib
import shutil
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from archive_cluster import start_cluster, unpack_data, write_cluster_file
from cluster_test_case import EXECUTABLE, TIMEOUT_SECONDS, run_program

import firmdb


class OldDirectoryTest(unittest.TestCase):
    def unpack_archive(
        self, name: str, site_count: int = 3, replica_count: int = 3, cluster_name: str = "firmdb"
    ) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.data = self.directory / "data"
        self.cluster_file = write_cluster_file(
            self.directory, 32 << 20, site_count=site_count, replica_count=replica_count
        )
        self.cluster_file.write_text(f'name = "{cluster_name}"\n{self.cluster_file.read_text()}')
        unpack_data(f"archives/{name}.tar.xz", self.directory)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return run_program(EXECUTABLE, *arguments, "-C", self.cluster_file)

    def start_nodes(self) -> subprocess.Popen[str]:
        launcher = self.enterContext(start_cluster(EXECUTABLE, self.cluster_file))
        self.addCleanup(launcher.terminate)
        return launcher

    def start_node(self, nodes: contextlib.ExitStack, *options: str) -> None:
        command = [EXECUTABLE, "node", *options, "-C", str(self.cluster_file)]
        nodes.callback(
            nodes.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill
        )

    def read_branches(self, node: str) -> list[int]:
        """Returns the stored branch of `node`, its next one, and those that have served."""
        file = self.data / f"node-{node}" / "STATUS"
        words = file.read_text().splitlines()[0].split() if file.exists() else []
        return [int(word) for word in words[2:]]

    def wait_for_first_branch(self, nodes: list[str]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not all(self.read_branches(node)[2:] for node in nodes):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def wait_for_status_text(self, text: str) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while text not in (output := self.run_command("status").stdout):
            self.assertLess(time.monotonic(), deadline, output)

    def query_rows(self, query: str, site: int = 0) -> list[firmdb.Row]:
        """Repeats `query` while a site is starting or changing its leader."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                with firmdb.Client(self.cluster_file, site=site) as client:
                    return client.execute_sql(query, timeout=5).rows
            except firmdb.Error:
                if time.monotonic() > deadline:
                    raise
            time.sleep(0.1)

    def read_files(self) -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in self.data.glob("node-*/*")}

    def test_refuses_unusable_data_and_changes_no_file(self) -> None:
        for name, message in [
            ("all_columns", "procedure read_rule"),
            ("late_format", "unknown record"),
        ]:
            with self.subTest(name):
                self.unpack_archive("format2-unusable", 1, 1, "repro")
                (self.directory / name).rename(self.data)
                self.run_command("credentials", "init").check_returncode()
                files = self.read_files()
                result = self.run_command("node", "--node=0.0")
                self.assertEqual(result.returncode, 1)
                self.assertIn(message, result.stderr)
                self.assertTrue(self.read_files() == files)

    def test_opens_the_records_that_format_2_kept_from_format_1(self) -> None:
        self.unpack_archive("format2-after-format1", replica_count=1)
        self.start_nodes()
        loads = self.query_rows("SELECT site, load_kw FROM feeder WHERE id = 1")
        self.assertEqual(loads, [(0, 107), (1, 207), (2, 307)])
        self.assertEqual(self.query_rows("SELECT site FROM added"), [(2,)])

    def test_each_replica_leads_after_checkpoints_without_history(self) -> None:
        self.unpack_archive("format3-without-history", cluster_name="repro")
        self.start_nodes()
        for replica in (0, 1, 2, 0):
            self.run_command("transfer-leadership", "--site=1", f"--to={replica}")
            self.assertEqual(self.query_rows("SELECT site FROM t"), [(1,)])
        self.assertNotIn("rolled_back", self.run_command("status").stdout)

    def test_keeps_a_directory_of_an_old_cluster_out_of_a_new_one(self) -> None:
        for name in ("format2-logs", "format3-logs"):
            with self.subTest(name):
                self.unpack_archive(name)
                old_data = self.data.rename(self.directory / "old")
                launcher = self.start_nodes()
                table = "CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site)"
                self.run_command("sql", "-c", table).check_returncode()
                self.query_rows("INSERT INTO t VALUES (0) ON CONFLICT DO NOTHING")
                launcher.terminate()
                launcher.wait()
                shutil.rmtree(self.data / "node-0.1")
                (old_data / "node-0.1").rename(self.data / "node-0.1")
                with contextlib.ExitStack() as nodes:
                    for replica in range(3):
                        self.start_node(nodes, f"--node=0.{replica}")
                    self.assertEqual(self.query_rows("SELECT site FROM t WHERE site = 0"), [(0,)])
                    self.wait_for_status_text("another incarnation")

    def test_keeps_a_directory_from_before_the_upgrade_out_of_the_upgraded_site(self) -> None:
        self.unpack_archive("format3-logs")
        saved_directory = shutil.copytree(self.data / "node-0.1", self.directory / "saved")
        launcher = self.start_nodes()
        self.query_rows("INSERT INTO account VALUES (0, 9, 1) ON CONFLICT DO NOTHING")
        self.wait_for_first_branch(["0.0", "0.2"])
        launcher.terminate()
        launcher.wait()
        shutil.rmtree(self.data / "node-0.1")
        saved_directory.rename(self.data / "node-0.1")
        nodes = self.enterContext(contextlib.ExitStack())
        for site in range(3):
            for replica in range(3):
                self.start_node(nodes, f"--node={site}.{replica}")
        self.assertEqual(
            self.query_rows("SELECT id FROM account WHERE site = 0 AND id = 9"), [(9,)]
        )
        self.wait_for_status_text("separated their histories")

    def test_admits_a_replica_that_crashes_during_the_upgrade(self) -> None:
        self.unpack_archive("format3-logs")
        self.run_command("credentials", "init").check_returncode()
        stacks = {f"0.{replica}": self.enterContext(contextlib.ExitStack()) for replica in range(3)}
        for node, stack in stacks.items():
            self.start_node(stack, f"--node={node}")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        crashed_nodes: list[str] = []
        while not crashed_nodes:
            self.assertLess(time.monotonic(), deadline)
            # The branch of an earlier format has the highest bit.
            crashed_nodes = [
                node for node in stacks if any(0 < id_ < 2**31 for id_ in self.read_branches(node))
            ]
        stacks[crashed_nodes[0]].close()
        time.sleep(2)
        self.start_node(stacks[crashed_nodes[0]], f"--node={crashed_nodes[0]}")
        self.wait_for_first_branch(list(stacks))

    def test_admits_a_site_that_is_added_at_the_upgrade(self) -> None:
        self.unpack_archive("format2-logs", site_count=4)
        self.run_command("credentials", "init").check_returncode()
        nodes = self.enterContext(contextlib.ExitStack())
        for site in range(4):
            options = ["--added-at-upgrade"] if site == 3 else []
            for replica in range(3):
                self.start_node(nodes, f"--node={site}.{replica}", *options)
        self.query_rows("INSERT INTO account VALUES (0, 9, 1), (3, 9, 1) ON CONFLICT DO NOTHING")
        self.assertEqual(self.query_rows("SELECT count(*) FROM account"), [(11,)])

    def test_late_site_admits_a_site_that_was_added_after_the_upgrade(self) -> None:
        self.unpack_archive("format2-logs", site_count=4)
        self.run_command("credentials", "init").check_returncode()
        write_cluster_file(self.directory, 32 << 20, site_count=3)

        def start_sites(nodes: contextlib.ExitStack, site_count: int) -> None:
            for site in range(site_count):
                for replica in range(3):
                    self.start_node(nodes, f"--node={site}.{replica}")

        with contextlib.ExitStack() as nodes:
            start_sites(nodes, 2)
            for site in range(2):
                self.query_rows(f"SELECT id FROM account WHERE site = {site} AND id = 99")
        write_cluster_file(self.directory, 32 << 20, site_count=4)
        start_sites(self.enterContext(contextlib.ExitStack()), 4)
        self.assertEqual(self.query_rows("SELECT count(*) FROM account", site=2), [(9,)])

    def test_ignores_a_site_that_is_empty_at_the_upgrade(self) -> None:
        self.unpack_archive("format2-logs")
        names = [f"node-2.{replica}" for replica in range(3)]
        for name in names:
            (self.data / name).rename(self.directory / name)
        launcher = self.start_nodes()
        self.query_rows("SELECT id FROM account WHERE site = 1 AND id = 99")
        with firmdb.Client(self.cluster_file) as client, self.assertRaises(firmdb.Error):
            client.execute_sql("SELECT id FROM account WHERE site = 2", timeout=3)
        launcher.terminate()
        launcher.wait()

        for name in names:
            shutil.rmtree(self.data / name)
            (self.directory / name).rename(self.data / name)
        self.start_nodes()
        self.assertEqual(self.query_rows("SELECT count(*) FROM account"), [(9,)])
