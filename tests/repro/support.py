"""Separate hosts as network namespaces, and the counters of nodes and of the kernel."""

import contextlib
import ctypes
import json
import os
import resource
import socket
import subprocess
from datetime import UTC, datetime
from pathlib import Path

import harness

LIBC = ctypes.CDLL(None, use_errno=True)
SYS_PIDFD_GETFD = 438
# net.core.rmem_max and net.core.wmem_max of Debian 12's kernel.
DEFAULT_SOCKET_BUFFER_BYTES = 212_992
# Prevents elections that only the load of a shared machine causes.
LONG_TIMEOUTS = "[replication]\nmin_election_timeout_ms = 150\ndisk_stall_timeout_ms = 1000\n"


def get_time():
    return datetime.now(UTC)


def get_status(cluster):
    return json.loads(cluster.run_command("status", "--json", "--timeout-ms", "1500").stdout)


def get_metrics(cluster, node):
    nodes = get_status(cluster)["nodes"]
    return next(entry for entry in nodes if (entry["site"], entry["replica"]) == node)["metrics"]


def get_term(cluster):
    return max(entry.get("term", 0) for entry in get_status(cluster)["nodes"])


def read_snmp_counter(protocol, name):
    """Returns a counter of the calling thread's network namespace."""
    lines = Path("/proc/thread-self/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith(f"{protocol}:"))
    return int(values[names.index(name)])


def run_ip(*commands):
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def set_network_namespace(descriptor):
    if LIBC.setns(descriptor, harness.CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"setns({descriptor}) failed")


class Host:
    """An anonymous network namespace, which ends with this process."""

    def __init__(self):
        original = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        harness.enter_network_namespace()
        self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self.descriptor}"
        set_network_namespace(original)
        os.close(original)

    @contextlib.contextmanager
    def enter_namespace(self):
        """Sockets, threads and processes that the block creates stay in this namespace."""
        original = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        set_network_namespace(self.descriptor)
        try:
            yield
        finally:
            set_network_namespace(original)
            os.close(original)


def duplicate_sockets(process):
    """Returns duplicates of a child process's sockets."""
    process_descriptor, duplicates = os.pidfd_open(process.pid), []
    for entry in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if int(entry.name) > 2 and os.readlink(entry).startswith("socket:"):
                descriptor = LIBC.syscall(SYS_PIDFD_GETFD, process_descriptor, int(entry.name), 0)
                if descriptor < 0:
                    raise RuntimeError(f"pidfd_getfd({process.pid}, {entry.name}) failed: errno {ctypes.get_errno()}")
                duplicates.append(socket.socket(fileno=descriptor))
    os.close(process_descriptor)
    return duplicates


def set_socket_buffer(process, option, byte_count):
    """Resizes a child's UDP socket as a lower net.core.[rw]mem_max would, which is global to the machine."""
    for duplicate in duplicate_sockets(process):
        with duplicate:
            if duplicate.type == socket.SOCK_DGRAM:
                duplicate.setsockopt(socket.SOL_SOCKET, option, byte_count)


def replace_hosts(cluster, hosts):
    """Sets each node's host in the cluster file. `hosts` maps a node to an address or a name."""
    text = cluster.file.read_text()
    for node, host in hosts.items():
        text = text.replace(f"127.0.0.1:{cluster.get_port(node)}", f"{host}:{cluster.get_port(node)}")
    cluster.file.write_text(text)


def start_limited_nodes(cluster, nodes, memory_bytes):
    """Starts `nodes` with an RLIMIT_DATA of `memory_bytes`."""
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    resource.setrlimit(resource.RLIMIT_DATA, (memory_bytes, limits[1]))
    cluster.start_nodes(*nodes)
    resource.setrlimit(resource.RLIMIT_DATA, limits)


def start_limited_site(case, memory_bytes, **options):
    """Returns a healthy cluster of one site, whose nodes have an RLIMIT_DATA of `memory_bytes`."""
    cluster = case.create_cluster(site_count=1, **options)
    start_limited_nodes(cluster, cluster.nodes, memory_bytes)
    assert cluster.wait_until_healthy()
    return cluster
