"""Common code of the reproductions: a cluster of unmodified `firmdb node` processes, and its faults.

    /usr/bin/python3 NAME.py --build BUILD_DIRECTORY [--control] [--keep]

Exit code: 0 the promise held, 1 it was broken, 2 the run proves nothing.
`--control` leaves the trigger out, and must exit with 0.
Each case runs in a network namespace of its own that has only loopback, so it needs root.
Partitions need Debian's nftables.
"""

from __future__ import annotations

import argparse
import ctypes
import importlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, NoReturn

Node = tuple[int, int]
CLONE_NEWNET = 0x40000000
CLONE_NEWNS = 0x00020000
PR_SET_PDEATHSIG = 1
FIRST_PORT = 7400
GATEWAY_PORT = 5433


class PromiseBroken(Exception):
    """The system under test broke a promise. Any other exception is a failure of the case itself."""


def expect_equal(label: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise PromiseBroken(f"{label}: expected {expected!r}, got {actual!r}")


def wait_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    end_time = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > end_time:
            return False
        time.sleep(0.05)
    return True


def set_parent_death_signal() -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def enter_network_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def replace_system_file(path: str, replacement: Path) -> None:
    """Only this process and its children see the replacement. Call it before starting a thread."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "--bind", replacement, path], check=True)


class Cluster:
    """Start processes only from the main thread: they are killed when the starting thread ends."""

    def __init__(
        self,
        build: Path,
        root: Path,
        site_count: int = 3,
        replica_count: int = 3,
        settings: str = "",
        nearest_sites: bool = False,
    ) -> None:
        self.build, self.root, self.site_count, self.replica_count = build, root, site_count, replica_count
        self.nodes = [(site, replica) for site in range(site_count) for replica in range(replica_count)]
        self.processes: dict[Node, subprocess.Popen[bytes]] = {}
        self.children: list[subprocess.Popen[bytes]] = []
        self.file = root / "cluster.toml"
        text = 'name = "repro"\n'
        for site in range(site_count):
            replicas = ", ".join(
                f'{{ address = "127.0.0.1:{self.get_port(node)}", '
                f"location = {(site + node[1] * nearest_sites) % site_count} }}"
                for node in self.get_site_nodes(site)
            )
            text += f"[[sites]]\nreplicas = [{replicas}]\n"
        root.mkdir(parents=True, exist_ok=True)
        self.file.write_text(text + "[process]\npin_leaders = false\n" + settings)
        self.run_command("credentials", "init").check_returncode()

    def get_port(self, node: Node) -> int:
        return FIRST_PORT + node[0] * self.replica_count + node[1]

    def get_site_nodes(self, site: int) -> list[Node]:
        return [node for node in self.nodes if node[0] == site]

    def get_data_directory(self, node: Node) -> Path:
        return self.root / "data" / "node-{}.{}".format(*node)

    def read_log(self, node: Node) -> str:
        return (self.root / "{}.{}.log".format(*node)).read_text(errors="replace")

    def run_command(self, *arguments: str, timeout_seconds: float = 120) -> subprocess.CompletedProcess[str]:
        command = [str(self.build / "bin/firmdb"), *arguments, "--cluster", str(self.file)]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds, check=False)

    def spawn_command(
        self, log_name: str, *arguments: str, environment: dict[str, str] | None = None
    ) -> subprocess.Popen[bytes]:
        command = [str(self.build / "bin/firmdb"), *arguments, "--cluster", str(self.file)]
        with open(self.root / f"{log_name}.log", "ab") as output:
            self.children.append(
                subprocess.Popen(
                    command,
                    stdout=output,
                    stderr=output,
                    env={**os.environ, **(environment or {})},
                    preexec_fn=set_parent_death_signal,
                )
            )
        return self.children[-1]

    def start_nodes(self, *nodes: Node, environment: dict[str, str] | None = None) -> None:
        for node in nodes:
            name = "{}.{}".format(*node)
            self.processes[node] = self.spawn_command(name, "node", "--node", name, environment=environment)

    def signal_nodes(self, signal_number: int, *nodes: Node) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def kill_nodes(self, *nodes: Node, signal_number: int = signal.SIGKILL) -> None:
        self.signal_nodes(signal_number, *nodes)
        for node in nodes:
            self.processes.pop(node).wait(30)

    def get_exited_nodes(self) -> dict[Node, int]:
        return {node: process.returncode for node, process in self.processes.items() if process.poll() is not None}

    def get_roles(self) -> dict[Node, str]:
        table = self.run_command("status", "--timeout-ms", "400").stdout
        return {
            (int(site), int(replica)): role for site, replica, role in re.findall(r"(?m)^(\d+)\.(\d)\s+(\w+)", table)
        }

    def find_leader(self, site: int) -> Node:
        for _ in range(50):
            for node, role in self.get_roles().items():
                if node[0] == site and role in ("leader", "awaiting_recovery"):
                    return node
            time.sleep(0.1)
        raise TimeoutError(f"site {site} has no leader")

    def wait_until_healthy(self, timeout_seconds: float = 60) -> bool:
        def is_healthy() -> bool:
            roles = list(self.get_roles().values())
            return (roles.count("leader"), roles.count("follower")) == (
                self.site_count,
                len(self.nodes) - self.site_count,
            )

        return wait_until(is_healthy, timeout_seconds)

    def cut_links(self, sources: Iterable[Node], destinations: Iterable[Node], is_one_way: bool = False) -> None:
        """Drops the datagrams between two groups of nodes. Clients still reach every node."""
        groups = [", ".join(str(self.get_port(node)) for node in nodes) for nodes in (sources, destinations)]
        script = "add table inet cuts\nadd chain inet cuts input { type filter hook input priority 0; }\n"
        for source, destination in [groups] if is_one_way else [groups, groups[::-1]]:
            script += f"add rule inet cuts input udp sport {{ {source} }} udp dport {{ {destination} }} drop\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def repair_links(self) -> None:
        subprocess.run(["nft", "-f", "-"], input="add table inet cuts\ndelete table inet cuts\n", text=True, check=True)

    def connect_client(self, site: int = 0, **options: Any) -> Any:
        return importlib.import_module("firmdb").Client(self.file, site=site, **options)

    def start_gateway(self, *options: str) -> str:
        """Returns the administrator's connection string."""
        self.gateway = self.spawn_command("gateway", "gateway", "--port", str(GATEWAY_PORT), *options)
        password_file = self.root / "credentials/admin.password"
        listening_socket = f":{GATEWAY_PORT:04X} 00000000:0000 0A "
        if not wait_until(
            lambda: (
                password_file.exists()
                and password_file.stat().st_size > 0
                and listening_socket in Path("/proc/thread-self/net/tcp").read_text()
            ),
            30,
        ):
            raise TimeoutError("the gateway did not start")
        return f"host=127.0.0.1 port={GATEWAY_PORT} user=admin password={password_file.read_text().strip()}"

    def close(self) -> None:
        for process in self.children:
            process.kill()
            process.wait()
        self.processes.clear()


class Case:
    def __init__(self, build: Path, root: Path, is_control: bool, arguments: Sequence[str]) -> None:
        self.build, self.root, self.is_control, self.arguments = build, root, is_control, arguments
        self.clusters: list[Cluster] = []
        sys.path.insert(0, str(build / "python"))
        self.firmdb: Any = importlib.import_module("firmdb")

    def create_cluster(self, **options: Any) -> Cluster:
        """All clusters use the same ports, so close one before starting the next."""
        self.clusters.append(Cluster(self.build, self.root / f"cluster{len(self.clusters)}", **options))
        return self.clusters[-1]

    def start_cluster(self, **options: Any) -> Cluster:
        cluster = self.create_cluster(**options)
        cluster.start_nodes(*cluster.nodes)
        if not cluster.wait_until_healthy():
            raise TimeoutError(f"the cluster did not start: {cluster.get_roles()}")
        return cluster


def run_case(function: Callable[[Case], object]) -> NoReturn:
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--keep", action="store_true", help="keep the data directories and logs")
    options, arguments = parser.parse_known_args()
    root = Path(tempfile.mkdtemp(prefix="firmdb-repro-"))
    case = None
    try:
        enter_network_namespace()
        case = Case(options.build.resolve(), root, options.control, arguments)
        exit_code, verdict = 0, f"PASS: {function(case) or 'the promise held'}"
    except PromiseBroken as error:
        exit_code, verdict = 1, f"BROKEN: {error}"
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"INCONCLUSIVE: {error!r}"
    for cluster in case.clusters if case else []:
        cluster.close()
    if options.keep:
        print(f"kept {root}")
    else:
        shutil.rmtree(root, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_code)
