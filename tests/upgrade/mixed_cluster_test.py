"""Runs one cluster on the programs of $FIRMDB_RELEASE_BUILD and $FIRMDB_BUILD, under load."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from archive_cluster import INITIAL_BALANCE, LINES, SITES, write_cluster_file

import firmdb

OLD_BUILD = Path(os.environ["FIRMDB_RELEASE_BUILD"])
NEW_BUILD = Path(os.environ["FIRMDB_BUILD"])
OLD_VERSION, NEW_VERSION = 7, 8
REPLICAS = range(3)
NODES = [(site, replica) for site in SITES for replica in REPLICAS]
TIMEOUT_SECONDS = 90
SCHEMA = """
CREATE TABLE stage (site int, line int, name text, count bigint, PRIMARY KEY (site, line, name))
WITH (site_column = site);
CREATE PROCEDURE run_stage(p_site int, p_line int, p_name text) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE stage SET count = count + 1 WHERE site = p_site AND line = p_line AND name = p_name;
END $$;
CREATE PROCEDURE schedule_stage(p_site int, p_line int) LANGUAGE plpgsql AS $$ BEGIN
    PERFORM trigger_transaction(run_stage(p_site, p_line, 'delayed'),
                                delay => '2s', deadline => '20s');
END $$;
CREATE RULE delayed AS ON UPDATE TO flow WHERE NEW.mw >= 1000
DO ALSO SELECT trigger_transaction(schedule_stage(NEW.site, NEW.line), deadline => '20s');
CREATE RULE held_off AS ON UPDATE TO flow WHERE NEW.mw >= 1000 DO ALSO SELECT trigger_transaction(
    run_stage(NEW.site, NEW.line, 'held_off'), deadline => '20s', hold_off => '1 day');
CREATE RULE windowed AS ON UPDATE TO flow WHERE window_max(NEW.mw, '500ms') >= 1000
DO ALSO SELECT trigger_transaction(run_stage(NEW.site, NEW.line, 'windowed'), deadline => '20s');
"""
STAGES = ("delayed", "held_off", "windowed")


class MixedClusterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.cluster_file = write_cluster_file(self.directory, checkpoint_log_bytes=16384)
        self.processes: dict[tuple[int, int], subprocess.Popen] = {}
        self.loads: list[subprocess.Popen] = []
        self.phase_count = 0
        self.addCleanup(self.kill_processes)
        self.run_command("credentials", "init").check_returncode()

    def kill_processes(self) -> None:
        for process in [*self.loads, *self.processes.values()]:
            with process:
                process.kill()

    def run_command(self, *arguments: str, build: Path = NEW_BUILD) -> subprocess.CompletedProcess:
        command = [build / "bin/firmdb", *arguments, "-C", self.cluster_file]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    def wait_until(self, check: Callable[[], object]) -> None:
        end_time = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                check()
                return
            except (AssertionError, firmdb.Error, subprocess.CalledProcessError):
                if time.monotonic() > end_time:
                    raise
            time.sleep(0.1)

    def read_nodes(self) -> list[dict]:
        nodes = json.loads(self.run_command("status", "--json").stdout)["nodes"]
        roles = sorted(node["role"] for node in nodes)
        self.assertEqual(roles, ["follower"] * 6 + ["leader"] * 3)
        return nodes

    def start_nodes(self, build: Path, nodes: list[tuple[int, int]]) -> None:
        for node in nodes:
            name = "{}.{}".format(*node)
            command = [build / "bin/firmdb", "node", "--node", name, "-C", self.cluster_file]
            with open(self.directory / f"{name}.log", "ab") as log:
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_nodes(self, nodes: list[tuple[int, int]], signal_number: int) -> None:
        for node in nodes:
            self.assertIsNone(self.processes[node].poll(), node)
            self.processes[node].send_signal(signal_number)
        for node in nodes:
            self.processes[node].wait(TIMEOUT_SECONDS)

    def install_build(
        self, build: Path, replica: int, is_crash: bool = False, erases_disk: bool = False
    ) -> None:
        nodes = [(site, replica) for site in SITES]
        self.stop_nodes(nodes, signal.SIGKILL if is_crash else signal.SIGTERM)
        for site in SITES if erases_disk else ():
            shutil.rmtree(self.directory / f"data/node-{site}.{replica}")
        self.start_nodes(build, nodes)
        self.wait_until(self.read_nodes)

    def define_schema(self) -> None:
        self.wait_until(self.read_nodes)
        self.client = self.enterContext(firmdb.Client(self.cluster_file))
        script = Path(__file__).with_name("schema.sql").read_text() + SCHEMA
        self.client.apply_definitions(script)

    def query_rows(self, statement: str) -> list[firmdb.Row]:
        return self.client.execute_sql(statement, timeout=20).rows

    def start_loads(self) -> None:
        for site in SITES:
            tables = {
                "account": [(site, index, INITIAL_BALANCE) for index in range(3)],
                "action": [(site, line, 0, 0, 9) for line in LINES],
                "stage": [(site, line, name, 0) for line in LINES for name in STAGES],
                "sample (site, flag)": [(site, True)],
            }
            for table, rows in tables.items():
                self.query_rows(f"INSERT INTO {table} VALUES {str(rows)[1:-1]}")
        for site, build in zip(SITES, (OLD_BUILD, OLD_BUILD, NEW_BUILD), strict=True):
            self.loads.append(
                subprocess.Popen(
                    [sys.executable, "-B", "mixed_cluster_load.py", self.cluster_file, str(site)],
                    env={**os.environ, "PYTHONPATH": str(build / "python")},
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    text=True,
                )
            )

    def run_phase(self, leaders: tuple[int, int, int], active_version: int) -> None:
        """Opens episodes under `leaders`, and waits until every follower has compared digests."""
        for site, replica in enumerate(leaders):
            arguments = ("transfer-leadership", f"--site={site}", f"--to={replica}")
            self.wait_until(lambda a=arguments: self.run_command(*a).check_returncode())
        earlier_nodes: list[dict] = []
        self.wait_until(lambda: earlier_nodes.extend(self.read_nodes()))
        self.phase_count += 1
        self.client.apply_definitions(f"CREATE ROLE phase_{self.phase_count}")
        for load in self.loads:
            print(file=load.stdin, flush=True)
        for load in self.loads:
            self.assertEqual(load.stdout.readline(), "committed\n")
        self.wait_until(lambda: self.check_nodes(earlier_nodes, active_version))

    def check_nodes(self, earlier_nodes: list[dict], active_version: int) -> None:
        for earlier, node in zip(earlier_nodes, self.read_nodes(), strict=True):
            metrics, name = node["metrics"], "firmdb_digest_comparisons_total"
            self.assertEqual(metrics["firmdb_digest_mismatches_total"], 0, node["warnings"])
            self.assertEqual(node["versions"]["active"], active_version)
            self.assertEqual(node["catalog_version"], self.phase_count + 1)
            self.assertEqual({k: v for k, v in metrics.items() if "malformed" in k and v}, {})
            if node["role"] == "follower":
                self.assertGreater(metrics[name], earlier["metrics"][name] + 1)

    def check_actions(self) -> None:
        """Each overload has lasted since its phase, and must have acted exactly once."""
        counts = {(s, line): int(line < self.phase_count) for s in SITES for line in LINES}
        self.assertCountEqual(
            self.query_rows("SELECT site, line, local_count, remote_count FROM action"),
            [(*key, count, count) for key, count in counts.items()],
        )
        self.assertCountEqual(
            self.query_rows("SELECT site, line, name, count FROM stage"),
            [(*key, name, count) for key, count in counts.items() for name in STAGES],
        )

    def check_transfers(self) -> None:
        for site, load in enumerate(self.loads):
            observed = json.loads(load.communicate(timeout=TIMEOUT_SECONDS)[0])
            self.assertEqual(observed["errors"], [])
            self.assertLessEqual(set(observed["transfer_ids"]), set(observed["streamed_ids"]))
            ledger = self.query_rows(f"SELECT id FROM ledger WHERE site = {site}")
            last_id = observed["transfer_ids"][-1]
            self.assertCountEqual(
                [streamed for streamed in observed["streamed_ids"] if streamed <= last_id],
                [row[0] for row in ledger if row[0] <= last_id],
            )
        ((transfer_count, *totals),) = self.query_rows("""SELECT (SELECT count(*) FROM ledger),
            (SELECT sum(balance) FROM account WHERE id = 0),
            (SELECT sum(balance) FROM account WHERE id = 1),
            (SELECT sum(balance) FROM account WHERE id = 2)""")
        total = len(SITES) * INITIAL_BALANCE
        self.assertEqual(totals, [total - transfer_count, total + transfer_count, total])

    def check_old_build_is_refused(self) -> None:
        self.stop_nodes([(2, 2)], signal.SIGTERM)
        result = self.run_command("node", "--node", "2.2", build=OLD_BUILD)
        self.assertIn(f"has accepted version {NEW_VERSION}", result.stderr)

    def test_upgrade_revert_and_finalization_under_load(self) -> None:
        # The loads answer through pipes, which have no timeout.
        signal.alarm(900)
        self.addCleanup(signal.alarm, 0)
        self.start_nodes(OLD_BUILD, NODES)
        self.define_schema()
        self.start_loads()
        self.run_phase((0, 0, 0), OLD_VERSION)

        self.install_build(NEW_BUILD, 0)
        for leaders in ((0, 0, 0), (0, 1, 2), (1, 0, 0)):
            self.run_phase(leaders, OLD_VERSION)
        self.assertNotEqual(self.run_command("upgrade", "finalize").returncode, 0)
        self.install_build(NEW_BUILD, 1, is_crash=True, erases_disk=True)
        self.install_build(NEW_BUILD, 2)
        self.run_phase((2, 2, 2), OLD_VERSION)

        # The old build loads the checkpoints of the new one, from its leader and from its disk.
        self.install_build(OLD_BUILD, 0, erases_disk=True)
        self.run_phase((0, 1, 0), OLD_VERSION)
        self.install_build(OLD_BUILD, 1, is_crash=True)
        self.install_build(OLD_BUILD, 2)
        self.run_phase((1, 2, 1), OLD_VERSION)

        for replica in REPLICAS:
            self.install_build(NEW_BUILD, replica)
        self.run_phase((0, 0, 0), OLD_VERSION)
        self.wait_until(lambda: self.run_command("upgrade", "finalize").check_returncode())
        self.run_phase((0, 0, 0), NEW_VERSION)
        self.install_build(NEW_BUILD, 0, is_crash=True, erases_disk=True)
        self.run_phase((0, 1, 2), NEW_VERSION)

        self.wait_until(self.check_actions)
        self.run_phase((1, 2, 0), NEW_VERSION)
        self.wait_until(self.check_actions)
        self.check_transfers()
        self.check_old_build_is_refused()

    def test_status_names_an_old_site_that_joins_a_new_cluster(self) -> None:
        self.start_nodes(NEW_BUILD, NODES[:6])
        client = self.enterContext(firmdb.Client(self.cluster_file))
        self.wait_until(lambda: client.apply_definitions("CREATE ROLE viewer"))
        self.start_nodes(OLD_BUILD, NODES[6:])
        expected = rf"node 2\.\d supports only versions up to {OLD_VERSION}"
        self.wait_until(lambda: self.assertRegex(self.run_command("status").stdout, expected))

    def test_new_cluster_needs_no_finalization(self) -> None:
        self.start_nodes(NEW_BUILD, NODES)
        self.wait_until(self.read_nodes)
        self.assertNotIn("finalize", self.run_command("status").stdout)
        self.define_schema()
        self.wait_until(lambda: self.run_command("upgrade", "status").check_returncode())
        self.wait_until(
            lambda: self.assertEqual(
                {node["versions"]["active"] for node in self.read_nodes()}, {NEW_VERSION}
            )
        )
        self.check_old_build_is_refused()
