"""Runs a cluster and a gateway for each test class. $FIRMDB_EXECUTABLE is the firmdb program."""

import ipaddress
import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

EXECUTABLE = os.environ["FIRMDB_EXECUTABLE"]
TIMEOUT_SECONDS = 60
SCHEMA = """
CREATE TABLE feeder (
    site integer, id integer, load_kw bigint NOT NULL DEFAULT 0 CHECK (load_kw >= 0), note text,
    PRIMARY KEY (site, id)
) WITH (site_column = site);
CREATE TABLE sample (
    site integer, id smallint, flag boolean, total bigint, ratio double precision, label text,
    seen_at timestamptz, period interval, PRIMARY KEY (site, id)
) WITH (site_column = site);
CREATE TABLE flow (
    site integer, line integer, mw double precision, sampled_at timestamptz,
    PRIMARY KEY (site, line)
) WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE PROCEDURE add_load(p_site integer, p_id integer, p_kw bigint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE feeder SET load_kw = load_kw + p_kw WHERE site = p_site AND id = p_id;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw >= 1000
DO ALSO SELECT trigger_transaction(add_load(NEW.site, NEW.line, 1),
    criticality => 12, deadline => '20s');
"""


def format_cluster_file(shard_counts: tuple[int, ...] = (1, 1, 1), first_port: int = 7400) -> str:
    # Concurrent test programs use different loopback addresses, so their ports cannot collide.
    host = ipaddress.IPv4Address("127.64.0.0") + os.getpid()
    sites = ""
    for site, shard_count in enumerate(shard_counts):
        shards = [f'["{host}:{first_port + site + 100 * index}"]' for index in range(shard_count)]
        entry = f"replicas = {shards[0]}" if shard_count == 1 else f"shards = [{', '.join(shards)}]"
        sites += f"[[sites]]\n{entry}\n"
    return f"""{sites}
        [process]
        pin_leaders = false
        preallocated_log_bytes = 4194304
        prefault_heap_bytes = 1048576
    """


def run_program(*arguments: str | Path, stdin: str = "") -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        arguments,
        input=stdin,
        capture_output=True,
        encoding="utf-8",
        timeout=TIMEOUT_SECONDS,
        check=False,
    )


class ClusterTestCase(unittest.TestCase):
    """Three sites with SCHEMA. The tests of a class share them, so each uses its own keys."""

    directory: Path
    cluster_file: Path
    engine_options = ""
    schema = SCHEMA
    shard_counts = (1, 1, 1)

    @classmethod
    def setUpClass(cls) -> None:
        cls.start_cluster()
        result = cls.run_sql("-c", cls.schema)
        assert result.returncode == 0, result.stderr

    @classmethod
    def start_cluster(cls, data_archive: Path | None = None) -> None:
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.cluster_file = cls.directory / "cluster.toml"
        sites = format_cluster_file(cls.shard_counts)
        cls.cluster_file.write_text(f"{sites}\n[engine]\n{cls.engine_options}\n")
        if data_archive:
            shutil.unpack_archive(data_archive, cls.directory)
        cls.start_service("Ready", "up", "--gateway-port=0", "--dashboard-port=0")

    @classmethod
    def start_service(cls, ready_pattern: str, *arguments: str) -> re.Match[str]:
        """Run a subcommand until the class ends, and wait for an output line that matches."""
        command = [EXECUTABLE, *arguments, "--cluster", str(cls.cluster_file)]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        cls.enterClassContext(process)
        cls.addClassCleanup(process.terminate)
        for line in process.stdout or ():
            if match := re.match(ready_pattern, line):
                return match
        raise AssertionError(f"{command} exited before printing {ready_pattern}")

    @classmethod
    def run_sql(cls, *arguments: str | Path, stdin: str = "") -> subprocess.CompletedProcess[str]:
        return run_program(EXECUTABLE, "sql", "-C", cls.cluster_file, *arguments, stdin=stdin)

    def get_output(self, result: subprocess.CompletedProcess[str]) -> str:
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return result.stdout

    def query_csv(self, query: str) -> list[str]:
        return self.get_output(self.run_sql("--csv", "-c", query)).splitlines()[1:]

    def write_file(self, name: str, text: str) -> Path:
        path = self.directory / name
        path.write_bytes(text.encode())
        return path


class GatewayTestCase(ClusterTestCase):
    port: int
    password: str

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.port = cls.start_gateway()
        cls.password = (cls.directory / "credentials/admin.password").read_text().strip()

    @classmethod
    def start_gateway(cls, *options: str) -> int:
        match = cls.start_service(r"Listening on port (\d+)", "gateway", "--port", "0", *options)
        return int(match[1])

    def format_connection_string(self, overrides: str = "") -> str:
        return f"host=127.0.0.1 port={self.port} user=admin password={self.password} {overrides}"
