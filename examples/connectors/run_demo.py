#!/usr/bin/python3
"""Runs simulated phasor units through FirmDB to MQTT commands, and prints the latency.

Every 100 ms one unit measures 59 Hz, and a rule opens its breaker. All programs run on this
machine, in a temporary directory. The exit code is 1 if a row or a command was lost.
"""

import argparse
import json
import math
import os
import random
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from datetime import datetime
from itertools import islice
from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
HOST = "127.0.0.1"
# Below the ports that the kernel and `firmdb up` choose.
PORT_RANGE = range(10_000, 20_000)
FRAMES_PER_SECOND = 60
DIP_INTERVAL_FRAMES = 6
START_TIMEOUT_SECONDS = 90
DRAIN_SECONDS = 0.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--firmdb", default="firmdb", help="the firmdb program")
    parser.add_argument("--streams", type=int, default=10)
    parser.add_argument("--units-per-stream", type=int, default=1)
    parser.add_argument("--protocol", choices=["tcp", "udp"], default="tcp")
    parser.add_argument("--shared-port", action="store_true", help="send all data to one UDP port")
    parser.add_argument("--spread-ms", default="0", help="range of the reporting latencies")
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument(
        "--pin", action="store_true", help="give the C37.118 connector one CPU to itself"
    )
    return parser.parse_args()


def list_free_ports() -> Iterator[int]:
    for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
        with suppress(OSError):
            for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(type=socket_type) as candidate:
                    candidate.bind((HOST, port))
            yield port


class Programs:
    """Starts programs with their output in `directory`, and stops them when `stack` exits."""

    def __init__(self, stack: ExitStack, directory: Path) -> None:
        self._stack = stack
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_program(self, name: str, command: list[str], ready_pattern: str) -> str:
        """Return the first match of `ready_pattern` in the program's output."""
        with (self.directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
        self.processes[name] = self._stack.enter_context(process)
        self._stack.callback(process.terminate)
        return self.wait_for_output(name, ready_pattern)

    def wait_for_output(self, name: str, pattern: str) -> str:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not (match := re.search(pattern, self.read_output(name))):
            if self.processes[name].poll() is not None or time.monotonic() > deadline:
                sys.exit(f"{name} did not print {pattern!r}:\n{self.read_output(name)}")
            time.sleep(0.05)
        return match[0]

    def read_output(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def read_cpu_seconds(self, name: str) -> float:
        tasks = Path(f"/proc/{self.processes[name].pid}/task").glob("*/schedstat")
        return sum(int(task.read_text().split()[0]) for task in tasks) / 1e9


def write_mappings(
    directory: Path, arguments: argparse.Namespace, unit_port: int, data_port: int, broker_port: int
) -> None:
    text = f'listen_host = "{HOST}"\n'
    text += (EXAMPLE_DIRECTORY / "c37118.toml").read_text().partition("[[stream]]")[0]
    for index in range(arguments.streams):
        first_id = index * arguments.units_per_stream + 1
        units = [f"{{id = {first_id + offset}}}" for offset in range(arguments.units_per_stream)]
        text += (
            f'[[stream]]\nhost = "{HOST}"\nport = {unit_port}\nid = {index + 1}\n'
            f'protocol = "{arguments.protocol}"\nunit = [{", ".join(units)}]\n'
        )
        text += f"listen_port = {data_port}\n" if arguments.shared_port else ""
    (directory / "c37118.toml").write_text(text)
    text = (EXAMPLE_DIRECTORY / "mqtt.toml").read_text()
    (directory / "mqtt.toml").write_text(text.replace("1883", str(broker_port)))
    (directory / "mosquitto.conf").write_text(
        f"listener {broker_port} {HOST}\nallow_anonymous true\nset_tcp_nodelay true\n"
    )


def start_pipeline(programs: Programs, arguments: argparse.Namespace) -> str:
    """Return the URL of the C37.118 connector's metrics."""
    firmdb = os.path.abspath(shutil.which(arguments.firmdb) or sys.exit("firmdb was not found"))
    search_path = os.environ["PATH"] + ":/usr/sbin"
    mosquitto = shutil.which("mosquitto", path=search_path) or sys.exit("mosquitto was not found")
    pin_command = []
    if arguments.pin:
        *other_cpus, connector_cpu = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, other_cpus)
        pin_command = ["taskset", "-c", str(connector_cpu)]
    os.environ["FIRMDB_CLUSTER"] = str(programs.directory / "cluster/cluster.toml")
    layout = f"--sites 1 --replicas {arguments.replicas} --first-port 0"
    ports = "--gateway-port 0 --dashboard-port 0"
    programs.start_program("cluster", [firmdb, "up", *layout.split(), *ports.split()], "Ready")
    schema_command = [firmdb, "sql", "-f", str(EXAMPLE_DIRECTORY / "schema.sql")]
    subprocess.run(schema_command, check=True, stdout=subprocess.DEVNULL)

    unit_port, data_port, broker_port = islice(list_free_ports(), 3)
    write_mappings(programs.directory, arguments, unit_port, data_port, broker_port)
    programs.start_program("broker", [mosquitto, "-c", "mosquitto.conf"], "running")
    subscriber = f"mosquitto_sub -h {HOST} -p {broker_port} -q 1 --nodelay -t breaker/+/set"
    programs.start_program("breakers", [*subscriber.split(), "-F", "%U %p"], "")
    programs.start_program("mqtt", [firmdb, "connect", "mqtt", "mqtt.toml"], "following")
    simulator = (
        f"connect simulate-pmu --port {unit_port} --streams {arguments.streams} "
        f"--units-per-stream {arguments.units_per_stream} --dip-every {DIP_INTERVAL_FRAMES} "
        f"--spread-ms {arguments.spread_ms} --data-port {data_port if arguments.shared_port else 0}"
    )
    programs.start_program("units", [firmdb, *simulator.split()], "Ready")
    connector = [*pin_command, firmdb, "connect", "c37118", "c37118.toml", "--metrics-port", "0"]
    return programs.start_program("c37118", connector, r"http://\S+")


def fetch_metrics(url: str) -> Counter[str]:
    """Return the integer samples, without the common prefix of their names."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url) as response:
        samples = re.findall(r"^firmdb_connect_(.*) (\d+)$", response.read().decode(), re.M)
    return Counter({name: int(value) for name, value in samples})


def format_histogram(metrics: Counter[str], stage: str) -> str:
    matches = [
        re.fullmatch(rf'{stage}_delay_seconds_bucket{{le="(.*)"}}', name) for name in metrics
    ]
    buckets = sorted((1000 * float(match[1]), metrics[match[0]]) for match in matches if match)
    texts = []
    for percent in (50, 90, 99):
        bounds_ms = (bound for bound, count in buckets if 100 * count >= percent * buckets[-1][1])
        texts.append(f"p{percent} up to {next(bounds_ms, math.inf):g} ms")
    return ", ".join(texts)


def list_latencies_ms(output: str, start_time: float, end_time: float) -> list[float]:
    latencies_ms = []
    for received_at, payload in re.findall(r"^(\S+) (.*)\n", output, re.M):
        sampled_at = datetime.fromisoformat(json.loads(payload)["row"]["sampled_at"]).timestamp()
        if start_time <= sampled_at < end_time:
            latencies_ms.append(1000 * (float(received_at) - sampled_at))
    return sorted(latencies_ms)


def measure_pipeline(programs: Programs, arguments: argparse.Namespace, metrics_url: str) -> bool:
    """Print the results, and return whether every row and command arrived."""
    programs.wait_for_output("breakers", r"(.*\n){10}")
    first_metrics, first_cpu_seconds = (
        fetch_metrics(metrics_url),
        programs.read_cpu_seconds("c37118"),
    )
    start_time = time.time()
    time.sleep(arguments.seconds)
    end_time, cpu_seconds = time.time(), programs.read_cpu_seconds("c37118") - first_cpu_seconds
    metrics = fetch_metrics(metrics_url) - first_metrics
    time.sleep(DRAIN_SECONDS)

    seconds = end_time - start_time
    accepted_count = metrics['rows_total{result="accepted"}']
    row_count = sum(count for name, count in metrics.items() if name.startswith("rows_total"))
    error_count = sum(count for name, count in metrics.items() if name.startswith("errors_total"))
    dips_per_second = FRAMES_PER_SECOND / DIP_INTERVAL_FRAMES
    dip_count = int(end_time * dips_per_second) - int(start_time * dips_per_second)
    latencies_ms = list_latencies_ms(programs.read_output("breakers"), start_time, end_time)
    print(
        f"{arguments.streams * arguments.units_per_stream} units of 20 values at "
        f"{FRAMES_PER_SECOND} frames/s in {arguments.streams} {arguments.protocol} streams\n"
        f"Rows: {row_count / seconds:.0f}/s, {row_count - accepted_count} not accepted, "
        f"{error_count} errors\n"
        f"Connector CPU: {100 * cpu_seconds / seconds:.1f}% of a core, "
        f"{1e6 * cpu_seconds / max(row_count, 1):.1f} us for each row\n"
        f"Frame received to row sent: {format_histogram(metrics, 'forward')}\n"
        f"Frame received to row stored: {format_histogram(metrics, 'acknowledgement')}\n"
        f"Commands: {len(latencies_ms)} of {dip_count}"
    )
    if latencies_ms:
        print(
            f"Sample time to MQTT command: p50 {latencies_ms[len(latencies_ms) // 2]:.2f} ms, "
            f"p99 {latencies_ms[len(latencies_ms) * 99 // 100]:.2f} ms, "
            f"maximum {latencies_ms[-1]:.2f} ms"
        )
    return accepted_count == row_count and error_count == 0 and len(latencies_ms) == dip_count


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        programs = Programs(stack, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        if not measure_pipeline(programs, arguments, start_pipeline(programs, arguments)):
            sys.exit(programs.read_output("c37118")[-2000:] + programs.read_output("mqtt")[-2000:])


if __name__ == "__main__":
    main()
