"""docs/connectors.md: every command is sent or reported. "A report goes to the log and to `report_topic`."

Trigger:  1,000 commands expire while the connector is down. It starts with its log on a stream socket, as under
          systemd, whose reader takes 5,000 lines a second. Nobody has subscribed to the report topic.
Expected: the log names each missed command.
Got:      most lines are dropped without a notice, and the cursor moves on. No record of those commands is left.
Control:  the log is a file.
"""

import re
import socket
import subprocess
import threading
import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, set_parent_death_signal, wait_until

COMMAND_COUNT = 1_000
LINES_PER_SECOND = 5_000


def check_reports(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER)
    support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING).stop_process()
    rows = ", ".join(f"(0, {breaker}, true)" for breaker in range(COMMAND_COUNT))
    client.execute_sql(f"INSERT INTO breaker_command VALUES {rows}", timeout=2)
    time.sleep(2.5)

    log_path = case.root / "second.log"
    collector_socket, connector_socket = socket.socketpair()

    def collect_lines() -> None:
        with open(log_path, "ab", buffering=0) as log_file:
            while chunk := collector_socket.recv(4096):
                log_file.write(chunk)
                time.sleep(chunk.count(b"\n") / LINES_PER_SECOND)

    threading.Thread(target=collect_lines, daemon=True).start()
    with open(log_path, "ab") as log_file:
        subprocess.Popen(
            [case.build / "bin/firmdb", "connect", "mqtt", cluster.root / "connector.toml", "--cluster", cluster.file],
            stdout=subprocess.DEVNULL,
            stderr=log_file if case.is_control else connector_socket,
            preexec_fn=set_parent_death_signal,
        )
    client.execute_sql("INSERT INTO breaker_command VALUES (0, -1, true)", timeout=20)
    support.require_condition(lambda: device.messages, "later command")

    def count_reports() -> int:
        return len(set(re.findall(r'missed command.*"breaker":(\d+)', log_path.read_text())))

    if not wait_until(lambda: count_reports() == COMMAND_COUNT, 10):
        raise PromiseBroken(f"the log has {count_reports()} of {COMMAND_COUNT} missed commands")


run_case(check_reports)
