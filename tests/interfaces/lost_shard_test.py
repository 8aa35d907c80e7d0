"""A site with three shards, one of which is lost."""

import shutil
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from cluster_test_case import EXECUTABLE, TIMEOUT_SECONDS, format_cluster_file, run_program

import firmdb

NODES = ("0.0", "0-1.0", "0-2.0")
SCHEMA = """
CREATE TABLE split (site int, id int, PRIMARY KEY (site, id))
    WITH (site_column = site, shard_column = id, shard_range_size = 1);
CREATE TABLE unsplit (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
"""


class LostShardTest(unittest.TestCase):
    """Each test has one site, and the rows 0 to 5 in both tables."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.backup_file = self.directory / "backup"
        self.cluster_file = self.directory / "cluster.toml"
        self.cluster_file.write_text(format_cluster_file((len(NODES),)))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addCleanup(lambda: self.stop_nodes(*self.processes))
        self.run_command(0, "credentials", "init")
        self.start_cluster()
        self.client.apply_definitions(SCHEMA)
        values = ", ".join(f"(0, {key})" for key in range(6))
        for table in ("split", "unsplit"):
            self.client.execute_sql(f"INSERT INTO {table} VALUES {values}", timeout=20)
            # A row that is not applied yet would wait for the lost shard's decision.
            self.assertEqual(self.list_keys(table), [*range(6)])

    def start_node(self, node: str) -> None:
        command = [EXECUTABLE, "node", "--node", node, "-C", self.cluster_file]
        self.processes[node] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def start_cluster(self) -> None:
        for node in NODES:
            self.start_node(node)
        self.client = self.enterContext(
            firmdb.Client(self.cluster_file, request_timeout=TIMEOUT_SECONDS)
        )
        self.client.follow_changes().close()  # It waits until each shard has a leader.
        end_time = time.monotonic() + TIMEOUT_SECONDS
        for shard in range(len(NODES)):
            while not self.reaches_siblings(shard):
                self.assertLess(time.monotonic(), end_time)
                time.sleep(0.05)

    def reaches_siblings(self, shard: int) -> bool:
        try:
            self.client.execute_sql("SELECT 1 FROM firmdb_cursors", home_shard=shard)
        except (firmdb.RefusedError, firmdb.AbortedError):
            return False
        return True

    def stop_nodes(self, *nodes: str) -> None:
        for node in nodes:
            process = self.processes.pop(node)
            process.kill()
            process.wait()

    def run_command(self, expected_exit_code: int, *arguments: str | Path) -> str:
        result = run_program(EXECUTABLE, *arguments, "-C", self.cluster_file)
        self.assertEqual(result.returncode, expected_exit_code, result.stderr)
        return result.stderr

    def list_keys(self, table):
        return sorted(key for _, key in self.client.scan_table(table))

    def replace_cluster(self, skipped_shard: str) -> str:
        """Back up, restore into an erased cluster, and return the restore's warnings."""
        self.run_command(0, "backup", "--skip-shard", skipped_shard, self.backup_file)
        self.stop_nodes(*self.processes)
        shutil.rmtree(self.directory / "data")
        self.start_cluster()
        return self.run_command(0, "restore", self.backup_file)

    def test_backup_saves_the_other_shards(self) -> None:
        self.stop_nodes("0-1.0")
        for cause, shards in [
            ("no shard 0-3", ["0-3"]),
            ("no shard 1-0", ["1-0"]),
            ("SITE-INDEX", ["0"]),
            ("every shard", ["0-0", "0-1", "0-2"]),
        ]:
            options = [f"--skip-shard={shard}" for shard in shards]
            self.assertIn(cause, self.run_command(1, "backup", *options, self.backup_file))
        self.assertIn("lacks the rows of shard 0-1", self.replace_cluster("0-1"))
        self.assertEqual(self.list_keys("split"), [0, 2, 3, 5])
        self.assertEqual(self.list_keys("unsplit"), [*range(6)])
        error = self.run_command(1, "backup", "--skip-shard", "0-1", self.backup_file)
        self.assertIn("name a new file", error)

    def test_backup_skips_the_first_shard(self) -> None:
        self.stop_nodes("0.0")
        self.assertIn("lacks the rows and hold-offs of shard 0-0", self.replace_cluster("0-0"))
        self.assertEqual(self.list_keys("split"), [1, 2, 4, 5])
        self.assertEqual(self.list_keys("unsplit"), [])

    def test_restore_refuses_a_site_whose_first_shard_alone_is_new(self) -> None:
        self.run_command(0, "backup", self.backup_file)
        self.stop_nodes("0.0")
        shutil.rmtree(self.directory / "data/node-0.0")
        self.start_node("0.0")
        error = self.run_command(1, "restore", self.backup_file)
        self.assertIn("site 0-1 has had definitions", error)

    def test_partial_drop_of_a_cursor_has_an_unknown_outcome(self) -> None:
        self.client.follow_changes(cursor="bay").close()
        self.stop_nodes("0-1.0")
        with (
            firmdb.Client(self.cluster_file, request_timeout=5) as client,
            self.assertRaises(firmdb.OutcomeUnknownError),
        ):
            client.drop_cursor("bay")
