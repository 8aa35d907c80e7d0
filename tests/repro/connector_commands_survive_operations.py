"""docs/connectors.md: every committed command reaches a device that follows the manual, or is reported.

Trigger:  commands of mixed criticality commit throughout a series of operations, in a random order: DDL, a REVOKE, a
          restart of the broker, a crash of the connector, a dropped cursor and a dead shard. The site is then recovered
          from a replica, and finally the cluster is restored from a backup. A supervisor restarts the connector.
          The argument is the seed.
Expected: the device executes each command at most once, at its own topic, and each other one is reported.
Control:  there is no operation.
"""

import contextlib
import itertools
import json
import random
import re
import signal
import threading
import time
from datetime import datetime

from checkers import connector_support as support
from checkers.cluster_support import ShardedCluster, retry_call
from harness import Case, PromiseBroken, run_case, wait_until

SITE = 2
TABLE = """CREATE TABLE breaker_command (site integer, breaker integer, number integer, PRIMARY KEY (site, breaker))
WITH (site_column = site);"""
GRANT = "GRANT SELECT ON breaker_command TO relay;"
UPSERT = f"INSERT INTO breaker_command VALUES ({SITE}, $1, $2) ON CONFLICT (site, breaker) DO UPDATE SET number = $2"
BREAKER_COUNT = 7
BROKER_SETTINGS = "set_tcp_nodelay true\n"


class Grid:
    """The cluster, the broker, the connector and the device, with what each has done."""

    def __init__(self, case: Case) -> None:
        self.case = case
        self.numbers = itertools.count()
        self.committed = {}
        self.broker = support.start_broker(case, settings=BROKER_SETTINGS)
        self.devices = [support.MqttClient(support.COMMAND_FILTER)]
        self.connectors = []
        self.start_cluster()

    def start_cluster(self) -> None:
        self.cluster = ShardedCluster(self.case, [1, 1, 2], [1, 1, 1])
        self.cluster.start_all()
        self.cluster.run_command("credentials", "issue", "--role", "relay").check_returncode()
        options = ("--site", str(SITE), "--role", "relay")
        self.connectors.append(support.Connector(self.cluster, "mqtt", support.COMMAND_MAPPING, *options))
        self.client = self.cluster.connect_client(SITE)

    def supervise_connector(self, seconds: float) -> None:
        connector, end_time = self.connectors[-1], time.monotonic() + seconds
        while time.monotonic() < end_time:
            if connector.process is None or connector.process.poll() is not None:
                connector.start_process()
            time.sleep(0.1)

    def commit_command(self) -> int:
        number = next(self.numbers)
        with contextlib.suppress(self.case.firmdb.Error):
            arguments = [number % BREAKER_COUNT, number]
            result = self.client.execute_sql(UPSERT, arguments, timeout=2, criticality=number % 16, home_shard=0)
            self.committed[number] = result.transaction_id
        return number

    @contextlib.contextmanager
    def commit_commands(self):
        is_stopping = threading.Event()

        def run_writer() -> None:
            while not is_stopping.wait(0.005):
                self.commit_command()

        writer = threading.Thread(target=run_writer, daemon=True)
        writer.start()
        yield
        is_stopping.set()
        writer.join()

    def list_executed_numbers(self) -> list[int]:
        """Plays the device. One that starts again keeps its last numbers, except after a restore."""
        numbers, last_sequences = [], {}
        for device in self.devices:
            last_sequences = {} if getattr(device, "follows_restore", False) else last_sequences
            for command in device.list_commands():
                sequence, topic = int(command["sequence"]), command["topic"]
                if topic != f"breaker/{command['row']['number'] % BREAKER_COUNT}/set":
                    raise PromiseBroken(f"a command has the wrong topic: {command}")
                is_on_time = command["arrived_at"] < datetime.fromisoformat(command["deadline"]).timestamp()
                if sequence > last_sequences.get(topic, 0) and is_on_time:
                    last_sequences[topic] = sequence
                    numbers.append(command["row"]["number"])
        return numbers

    def wait_for_delivery(self) -> None:
        def is_delivered() -> bool:
            number = self.commit_command()
            self.supervise_connector(0.5)
            return number in self.list_executed_numbers()

        if not wait_until(is_delivered, 40):
            raise PromiseBroken(f"the device executes no new command: {self.connectors[-1].read_log()[-1000:]}")

    def check_commands(self, operation: str) -> None:
        """Checks the commands since the previous call, so that an earlier gap excuses none."""
        self.wait_for_delivery()
        self.supervise_connector(1)
        executed = self.list_executed_numbers()
        if len(executed) != len(set(executed)):
            raise PromiseBroken(f"after {operation}, the device has executed a command twice")
        log = "".join(connector.read_log() for connector in self.connectors)
        reports = [json.loads(line) for line in re.findall(r"missed command: (\{.*\})", log)]
        reports, self.report_count = reports[getattr(self, "report_count", 0) :], len(reports)
        reported = {report.get("transaction") for report in reports}
        missed = sorted(
            number for number in self.committed.keys() - set(executed) if self.committed[number] not in reported
        )
        if len(missed) > sum(report.get("missed_count", 0) for report in reports):
            raise PromiseBroken(f"after {operation}, the commands {missed} were neither executed nor reported")
        print(f"{operation}: {len(self.committed)} commands, {len(reports)} reports")
        self.committed.clear()

    def apply_definitions(self, script: str) -> None:
        self.client.apply_definitions(script)
        self.supervise_connector(0.5)

    def replace_table(self) -> None:
        self.apply_definitions("DROP TABLE breaker_command;" + TABLE)
        self.apply_definitions(GRANT)

    def replace_table_during_downtime(self) -> None:
        self.connectors[-1].stop_process()
        time.sleep(0.3)
        self.apply_definitions("DROP TABLE breaker_command;" + TABLE + GRANT)

    def revoke_privilege(self) -> None:
        self.apply_definitions("REVOKE SELECT ON breaker_command FROM relay")
        self.apply_definitions(GRANT)

    def kill_connector(self) -> None:
        self.connectors[-1].process.kill()
        time.sleep(0.5)

    def drop_cursor(self) -> None:
        self.client.drop_cursor("bay", SITE)
        self.supervise_connector(3)
        self.kill_connector()

    def restart_broker(self) -> None:
        # A broker that is killed can lose what it has accepted, so it first forwards that.
        self.connectors[-1].process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        self.broker.kill()
        self.broker.wait()
        self.connectors[-1].process.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        self.broker = support.start_broker(self.case, settings=BROKER_SETTINGS)
        self.devices.append(support.MqttClient(support.COMMAND_FILTER))

    def restart_shard(self) -> None:
        self.cluster.kill_nodes(f"{SITE}-1.0")
        self.supervise_connector(2)
        self.cluster.start_nodes(f"{SITE}-1.0")
        self.cluster.require_ready()

    def recover_site(self) -> None:
        nodes = self.cluster.get_site_nodes(SITE)
        directories = self.cluster.destroy_nodes(*nodes)
        self.cluster.start_nodes(*nodes)
        self.supervise_connector(2)
        options = ("--accept-loss", "--from", "replica", *directories)
        self.cluster.run_command("site", "recover", SITE, *options).check_returncode()

    def restore_cluster(self) -> None:
        backup_file = self.case.root / "grid.backup"
        retry_call(self.case, lambda: self.client.execute_sql("SELECT 1"))
        self.cluster.run_command("backup", backup_file).check_returncode()
        self.cluster.close()
        self.devices[-1].close()
        self.devices.append(support.MqttClient(support.COMMAND_FILTER))
        self.devices[-1].follows_restore = True
        self.start_cluster()
        restore = self.cluster.spawn_command("restore", "restore", backup_file)
        while restore.poll() is None:
            self.supervise_connector(0.1)
        assert restore.returncode == 0


def check_operations(case: Case) -> None:
    grid = Grid(case)
    grid.client.apply_definitions(f"{TABLE} CREATE ROLE relay; {GRANT}")
    grid.wait_for_delivery()
    grid.committed.clear()
    operations = [
        grid.replace_table,
        grid.replace_table_during_downtime,
        grid.revoke_privilege,
        grid.kill_connector,
        grid.drop_cursor,
        grid.restart_broker,
        grid.restart_shard,
    ]
    random.Random(int(case.arguments[0]) if case.arguments else 1).shuffle(operations)
    for operation in [time.time] if case.is_control else operations:
        with grid.commit_commands():
            grid.supervise_connector(0.3)
            operation()
            grid.supervise_connector(0.5)
        grid.check_commands(operation.__name__)
    # Their gap has no count, because the site cannot know what it has lost.
    for operation in [] if case.is_control else [grid.recover_site, grid.restore_cluster]:
        operation()
        grid.wait_for_delivery()
        if '"reason":"gap"' not in grid.connectors[-1].read_log()[grid.connectors[-1].log_offset :]:
            raise PromiseBroken(f"the connector reported no gap after {operation.__name__}")
        grid.committed.clear()
        with grid.commit_commands():
            grid.supervise_connector(1)
        grid.check_commands(operation.__name__)


run_case(check_operations)
