"""Injects faults into a local cluster. Each method in FAULT_KINDS also repairs its fault."""

import math
import random
import shutil
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from firmdb_audit.administration import install_program, run_until_success
from firmdb_audit.history import History, Interval, Operation, Recovery
from firmdb_audit.sessions import NativeSession, Target
from firmdb_audit.workers import retry_connection
from firmdb_local_cluster import LocalCluster, NodeId

# Methods of FaultInjector. Each takes a site and returns the sites that it may leave without a
# deciding quorum.
FAULT_KINDS = (
    "pause_minority",
    "kill_minority",
    "wipe_minority",
    "restore_old_disk",
    "pause_site",
    "kill_site",
    "partition_site",
    "partition_one_way",
    "cut_links",
    "lose_packets",
    "step_clock",
    "step_clock_and_restart",
    "step_site_clocks",
    "kill_cluster",
    "overload_site",
    "kill_shard",
    "restart_replicas",
    "move_replica",
    "resize_shard",
)
# A shard with a sole replica cannot have these.
REPLICA_FAULT_KINDS = (
    *("pause_minority", "kill_minority", "wipe_minority", "restore_old_disk"),
    *("step_clock", "step_clock_and_restart", "restart_replicas", "move_replica", "resize_shard"),
)
# The launcher of a build that --upgrade-to starts from may lack what these need.
MAINTENANCE_FAULT_KINDS = ("restart_replicas", "move_replica", "resize_shard")

_CLOCK_STEPS_MS = (50, -50, 8 * 3_600_000, -8 * 3_600_000)
_SITE_CLOCK_STEPS_MS = (*_CLOCK_STEPS_MS, 1000, -1000)
_CLOCK_RECOVERY_SECONDS = 1
_LOSS_RATIO = 0.1
# The kind, criticality and loop count of each thread's calls. P5 compares those of `consume_cpu`,
# which cost the same, so that only their criticalities can separate them.
_OVERLOAD_CALLS = [
    *(("consume_cpu", criticality, 20_000) for criticality in [0] * 160 + [7] * 160 + [14] * 16),
    *[("consume_background_cpu", 0, 200_000)] * 24,
]
# By whether the replicas are at other sites, where the time reserved for a failover is longer.
_OVERLOAD_TIMEOUT_SECONDS = {False: 0.1, True: 0.2}


def _get_shard(node: NodeId) -> tuple[int, int]:
    # The launcher of a build that --upgrade-to starts from may have no shards.
    return node.site, getattr(node, "shard_index", 0)


def _format_node(node: NodeId) -> str:
    site, shard_index = _get_shard(node)
    return f"{site}-{shard_index}.{node.replica}" if shard_index else f"{site}.{node.replica}"


class FaultInjector:
    def __init__(
        self, cluster: LocalCluster, target: Target, history: History, programs: list[Path]
    ) -> None:
        """Each node that starts runs a random one of `programs`, until finalize_upgrade()."""
        self._programs = programs
        self._cluster = cluster
        self._processes = cluster.get_processes()
        self._emulation = cluster.open_emulation()
        self._target = target
        self._history = history
        self._generator = random.Random(target.seed)
        self._sites = list(range(target.site_count))
        self._fault = Interval(0, 0)
        self._shards = sorted({_get_shard(node) for node in cluster.list_nodes()})
        self._replica_count = len(cluster.list_nodes()) // len(self._shards)
        # The shard of its site at which the present fault is, unless it hits the whole site.
        self._shard_index = 0
        # The shard and index of each replica that the present fault has killed.
        self._killed_replicas = set[tuple[tuple[int, int], int]]()

    def draw_faults(self, kinds: list[str], round_count: int) -> Iterator[str]:
        """Yield each of `kinds` once a round, in random order."""
        for _ in range(round_count):
            yield from self._generator.sample(kinds, len(kinds))

    def inject_fault(self, kind: str) -> None:
        """Inject the fault at a random site, and wait until the cluster has recovered."""
        self._sleep_randomly()
        site, self._shard_index = self._generator.choice(self._shards)
        with self._record_fault(f"{kind}({site}, shard {self._shard_index})"):
            isolated_sites = getattr(self, kind)(site)
            self._fault.isolated_sites += isolated_sites
            self._cluster.wait_until_ready()

    def pause_minority(self, site: int) -> list[int]:
        with self._pause_nodes(self._select_minority(site)):
            self._sleep_randomly()
        return []

    def kill_minority(self, site: int) -> list[int]:
        with self._kill_nodes(self._select_minority(site)):
            self._sleep_randomly()
        return []

    def wipe_minority(self, site: int) -> list[int]:
        nodes = self._select_minority(site)
        with self._kill_nodes(nodes):
            for node in nodes:
                shutil.rmtree(self._get_directory(node))
        return []

    def restore_old_disk(self, site: int) -> list[int]:
        """Commit on a bare majority, then leave only a majority that lacks those commits."""
        leader, restored, *others = self._list_replicas(site)
        lagging, current = others[len(others) // 2 :], others[: len(others) // 2]
        directory = self._get_directory(restored)
        with self._kill_nodes([restored]):
            shutil.copytree(directory, directory + ".old")
        self._cluster.wait_until_ready()
        with self._kill_nodes(lagging):
            self._sleep_randomly()
            for node in (leader, *current):
                self._processes.pause_node(node)
            with self._kill_nodes([restored]):
                shutil.rmtree(directory)
                shutil.move(directory + ".old", directory)
        with self._pause_nodes([leader, *current]):
            time.sleep(1)
        # A shard that spans sites has no witnesses, so its participants lose their only decider.
        return self._sites if self._has_remote_replicas() else [site]

    def pause_site(self, site: int) -> list[int]:
        with self._pause_nodes(self._list_nodes_at(site)):
            self._sleep_randomly()
        return [site]

    def kill_site(self, site: int) -> list[int]:
        with self._kill_nodes(self._list_nodes_at(site)):
            self._sleep_randomly()
        return [site]

    def kill_shard(self, site: int) -> list[int]:
        with self._kill_nodes(self._list_replicas(site)):
            self._sleep_randomly()
        return self._sites if self._has_remote_replicas() else [site]

    def kill_cluster(self, _site: int) -> list[int]:
        with self._kill_nodes(self._cluster.list_nodes()):
            return self._sites

    def partition_site(self, site: int) -> list[int]:
        links = [(site, peer) for peer in self._sites if peer != site]
        self._partition_links(links + [(peer, site) for _, peer in links])
        return [site]

    def partition_one_way(self, site: int) -> list[int]:
        links = [(site, peer) for peer in self._sites if peer != site]
        self._partition_links(self._generator.choice((links, [(peer, site) for _, peer in links])))
        return [site]

    def cut_links(self, site: int) -> list[int]:
        """Cut the links to one or two adjacent sites. Another site still reaches all of them."""
        peers = [(site + offset) % len(self._sites) for offset in (1, -1)]
        peers = peers[: self._generator.randint(1, min(2, len(self._sites) - 2))]
        outgoing, incoming = [(site, peer) for peer in peers], [(peer, site) for peer in peers]
        self._partition_links(self._generator.choice((outgoing, incoming, outgoing + incoming)), 1)
        # A cut can then separate a site's clients from its leader.
        return [site, *peers] if self._has_remote_replicas() else []

    def lose_packets(self, site: int) -> list[int]:
        peers = [peer for peer in self._sites if peer != site]
        for peer in peers:
            self._emulation.set_loss_ratio(site, peer, _LOSS_RATIO)
        time.sleep(1.5)
        for peer in peers:
            self._emulation.set_loss_ratio(site, peer, None)
        return [site]

    def step_clock(self, site: int) -> list[int]:
        with self._offset_clock(self._list_replicas(site)[0]):
            self._sleep_randomly()
        return []

    def step_clock_and_restart(self, site: int) -> list[int]:
        """Start a node with a wrong clock, then make it a candidate for leadership."""
        leader, follower, *_ = self._list_replicas(site)
        with self._offset_clock(follower):
            self._kill_and_record([follower])
            self._start_nodes([follower])
            self._cluster.wait_until_ready()
            with self._pause_nodes([leader]):
                self._sleep_randomly()
        return []

    def step_site_clocks(self, site: int) -> list[int]:
        """Step the clocks of all replicas, correct them, and then try a cross-site write."""
        session = retry_connection(lambda: NativeSession(self._target, site))
        nodes = [node for node in self._cluster.list_nodes() if node.site == site]
        step_ms = self._generator.choice(_SITE_CLOCK_STEPS_MS)
        self._fault.clock_step, self._fault.clock_stepped_at = step_ms / 1e3, time.time()
        for node in nodes:
            self._emulation.set_clock_offset(node, step_ms)
        self._sleep_randomly()
        for node in nodes:
            self._emulation.set_clock_offset(node, 0)
        self._fault.clock_corrected_at = time.time()
        time.sleep(_CLOCK_RECOVERY_SECONDS)
        now = time.time()
        operation = Operation("", "probe_recovery", "", site, 15, 0.3, now, now, now)
        with session.open_transaction(operation, is_interactive=False) as execute:
            execute("CALL audit_write_receipts($1, 'recovery')", (site,))
        self._history.operations.append(operation)
        return [site]

    def overload_site(self, site: int) -> list[int]:
        session = retry_connection(lambda: NativeSession(self._target, site))
        started = threading.Barrier(len(_OVERLOAD_CALLS))
        timeout = _OVERLOAD_TIMEOUT_SECONDS[self._has_remote_replicas()]

        def consume_cpu(call: tuple[str, int, int]) -> None:
            kind, criticality, loop_count = call
            started.wait()
            end_time = time.time() + 1
            while (now := time.time()) < end_time:
                operation = Operation("", kind, "", site, criticality, timeout, now, now, now)
                with session.open_transaction(operation, is_interactive=False) as execute:
                    execute("CALL audit_consume_cpu($1)", (loop_count,))
                self._history.operations.append(operation)
                time.sleep(0.005)

        with ThreadPoolExecutor(len(_OVERLOAD_CALLS)) as executor:
            list(executor.map(consume_cpu, _OVERLOAD_CALLS))
        return []

    def restart_replicas(self, _site: int) -> list[int]:
        """Restart a random replica of every shard with SIGTERM, as one step of an upgrade does."""
        self._restart_replicas(self._generator.randrange(self._replica_count))
        return []

    def finalize_upgrade(self, site: int) -> list[int]:
        """Restart every node on the last program, and finalize under a fault."""
        self._programs = self._programs[-1:]
        for index in range(self._replica_count):
            self._restart_replicas(index)
        self._run_under_fault(site, "upgrade", "finalize")
        return self._sites if self._replica_count == 1 else []

    def move_replica(self, site: int) -> list[int]:
        """Move the leader or a follower to a new node."""
        old_node = self._generator.choice(self._list_replicas(site)[:2])
        (new_node,) = self._start_successors([old_node])
        self._run_under_fault(site, "replica", "move", *map(_format_node, (old_node, new_node)))
        self._erase_replicas([old_node])
        return []

    def resize_shard(self, site: int) -> list[int]:
        """Replace two replicas, by going from 3 to 5 voters and back, or from 5 to 3 and back."""
        old_nodes = self._generator.sample(self._list_replicas(site), 2)
        steps = [("add", self._start_successors(old_nodes)), ("remove", old_nodes)]
        for action, nodes in steps if self._replica_count == 3 else reversed(steps):
            self._run_under_fault(site, "replica", action, *map(_format_node, nodes))
        self._erase_replicas(old_nodes)
        return []

    def recover_site(self, source: str) -> Recovery:
        """Erase all nodes of a random site, and recover it from `source`."""
        site = self._generator.choice(self._sites)
        nodes = [node for node in self._cluster.list_nodes() if node.site == site]
        prefix = f"{self._target.cluster_file.parent}/source-{len(self._history.faults)}"
        paths, source_taken_at = [], -math.inf
        with self._record_fault(f"recover_site({site})"):
            self._fault.isolated_sites += self._sites
            if source == "backup":
                paths, source_taken_at = [prefix], time.time()
                self._run_command("backup", prefix)
            self._sleep_randomly()
            with self._kill_nodes(nodes):
                self._generator.shuffle(nodes)
                saved_nodes = {_get_shard(node): node for node in nodes if source == "replica"}
                for node in saved_nodes.values():
                    paths.append(f"{prefix}-{_format_node(node)}")
                    shutil.copytree(self._get_directory(node), paths[-1])
                for node in nodes:
                    shutil.rmtree(self._get_directory(node))
                self._sleep_randomly()
            # Only a minority of the new nodes fail.
            faulty_sites = [(site + 1) % len(self._sites), *[site] * (self._replica_count > 1)]
            self._shard_index = 0
            arguments = ("site", "recover", str(site), "--from", source, *paths, "--accept-loss")
            faulty_site = self._generator.choice(faulty_sites)
            report = self._run_under_fault(
                faulty_site, *arguments, may_fail_shard=faulty_site != site
            )
        return Recovery(site, source, source_taken_at, self._fault.ended_at, report)

    def kill_cluster_during_recovery(self) -> None:
        """Pause a random site, and kill every node as its recovery runs. Restarts no node."""
        time.sleep(1)
        with self._record_fault("kill_cluster_during_recovery"):
            self._fault.isolated_sites = self._sites
            for node in self._list_nodes_at(self._generator.choice(self._sites)):
                self._processes.pause_node(node)
            time.sleep(self._generator.uniform(0.05, 0.15))
            self._kill_and_record(self._cluster.list_nodes())

    @contextmanager
    def _record_fault(self, description: str) -> Iterator[None]:
        self._fault = Interval(time.time(), 0, description)
        self._killed_replicas.clear()
        yield
        self._fault.ended_at = time.time()
        counts = Counter(shard for shard, _ in self._killed_replicas)
        self._fault.partly_restarted_sites += sorted(site for site, _ in counts)
        self._fault.restarted_sites += [
            site for (site, _), count in counts.items() if 2 * count > self._replica_count
        ]
        self._history.faults.append(self._fault)

    def _kill_and_record(self, nodes: list[NodeId]) -> None:
        self._history.failures += [crash.description for crash in self._processes.collect_exits()]
        self._processes.kill_nodes(nodes)
        self._killed_replicas.update((_get_shard(node), node.replica) for node in nodes)

    def _start_nodes(self, nodes: list[NodeId]) -> None:
        for node in nodes:
            install_program(self._target.server_link, self._generator.choice(self._programs))
            self._processes.start_node(node)

    def _restart_replicas(self, index: int) -> None:
        """Restart the replica at `index` in each shard's list of present replicas."""
        all_nodes = self._cluster.list_nodes()
        nodes = all_nodes[index :: self._replica_count]
        if not self._processes.stop_nodes(nodes):
            self._history.failures.append(f"one of {list(map(_format_node, nodes))} did not stop")
        self._fault.partly_restarted_sites += self._sites
        self._fault.restarted_sites += self._sites if self._replica_count == 1 else []
        self._start_nodes(nodes)
        self._cluster.wait_until_ready()

    def _run_command(self, *arguments: str) -> str:
        return run_until_success(self._programs[0], self._target.cluster_file, *arguments)

    def _run_under_fault(self, site: int, *arguments: str, may_fail_shard: bool = True) -> str:
        """Run a command while the present shard's leader, a random replica or all of them fail."""
        nodes = self._list_replicas(site)
        choices = [nodes[:1], self._generator.sample(nodes, 1), *[nodes] * may_fail_shard]
        failing_nodes = self._generator.choice(choices)
        if len(failing_nodes) == len(nodes):
            self._fault.isolated_sites += self._sites if self._has_remote_replicas() else [site]
        fail_nodes = self._generator.choice((self._kill_nodes, self._pause_nodes))
        with ThreadPoolExecutor(1) as executor:
            output = executor.submit(self._run_command, *arguments)
            time.sleep(self._generator.uniform(0.01, 0.25))
            with fail_nodes(failing_nodes):
                self._sleep_randomly()
        self._cluster.wait_until_ready()
        return output.result()

    def _start_successors(self, old_nodes: list[NodeId]) -> list[NodeId]:
        locations = map(self._cluster.get_location, old_nodes)
        nodes = [self._cluster.list_replica(old_nodes[0], location) for location in locations]
        self._start_nodes(nodes)
        self._cluster.wait_until_ready()
        return nodes

    def _erase_replicas(self, nodes: list[NodeId]) -> None:
        self._processes.kill_nodes(nodes)
        for node in nodes:
            self._cluster.unlist_replica(node)
            shutil.rmtree(self._get_directory(node))

    def _sleep_randomly(self) -> None:
        time.sleep(self._generator.choice((0.03, 0.2, 0.5, 1.3)))

    def _has_remote_replicas(self) -> bool:
        nodes = self._cluster.list_nodes()
        return any(self._cluster.get_location(node) != node.site for node in nodes)

    def _get_directory(self, node: NodeId) -> str:
        return f"{self._target.cluster_file.parent}/data/node-{_format_node(node)}"

    def _list_replicas(self, site: int) -> list[NodeId]:
        """Return the present shard's leader, if there is one, then the others in random order."""
        shard = (site, self._shard_index)
        nodes = [node for node in self._cluster.list_nodes() if _get_shard(node) == shard]
        self._generator.shuffle(nodes)
        # The launcher of a build that --upgrade-to starts from may take no shard index.
        leader = self._cluster.find_leader(*shard if self._shard_index else shard[:1])
        leader_index = (leader or nodes[0]).replica
        return sorted(nodes, key=lambda node: node.replica != leader_index)

    def _select_minority(self, site: int) -> list[NodeId]:
        nodes = self._list_replicas(site)
        return nodes[: len(nodes) // 2]

    def _list_nodes_at(self, site: int) -> list[NodeId]:
        nodes = self._cluster.list_nodes()
        return [node for node in nodes if self._cluster.get_location(node) == site]

    def _partition_links(self, links: list[tuple[int, int]], min_seconds: float = 0) -> None:
        for link in links:
            self._emulation.set_partitioned(*link, True)
        time.sleep(min_seconds)
        self._sleep_randomly()
        for link in links:
            self._emulation.set_partitioned(*link, False)

    @contextmanager
    def _pause_nodes(self, nodes: list[NodeId]) -> Iterator[None]:
        for node in nodes:
            self._processes.pause_node(node)
        yield
        for node in nodes:
            self._processes.resume_node(node)

    @contextmanager
    def _kill_nodes(self, nodes: list[NodeId]) -> Iterator[None]:
        self._kill_and_record(nodes)
        yield
        self._start_nodes(nodes)

    @contextmanager
    def _offset_clock(self, node: NodeId) -> Iterator[None]:
        self._emulation.set_clock_offset(node, self._generator.choice(_CLOCK_STEPS_MS))
        yield
        self._emulation.set_clock_offset(node, 0)
