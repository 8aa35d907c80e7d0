"""docs/connectors.md: `ca_file` enables TLS, and a lost broker connection costs only the commands of the outage.

Trigger:  the connector uses TLS, and the broker restarts within 0.5 s. A trip with a deadline of 300 ms commits
          1 s after the broker has accepted the device's new connection.
Expected: the connector has reconnected, as it does within 100 ms without TLS, and the trip is published.
Got:      the refused TCP connection is not noticed. The connector spins on the dead socket with a whole core until
          its timeout of 5 s, and the trip expires.
Control:  the same restart without TLS.
"""

import os
import subprocess
import time
from pathlib import Path

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

TLS_PORT = 8883


def read_cpu_seconds(process: subprocess.Popen) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def check_reconnection(case: Case) -> None:
    certificate_file, key_file = case.root / "broker.pem", case.root / "broker.key"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=broker -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*command.split(), "-keyout", key_file, "-out", certificate_file], check=True, capture_output=True)
    settings = f"listener {TLS_PORT} 127.0.0.1\ncertfile {certificate_file}\nkeyfile {key_file}\n"
    tls_option = "" if case.is_control else f'ca_file = "{certificate_file}"\n'
    mapping = support.COMMAND_MAPPING.replace(support.BROKER_SECTION, support.BROKER_SECTION + tls_option)
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    broker = support.start_broker(case, settings=settings)
    support.require_condition(lambda: support.is_port_open(TLS_PORT), "TLS listener")
    connector = support.start_connector(cluster, "mqtt", mapping)

    cpu_seconds = read_cpu_seconds(connector.process)
    broker.terminate()
    broker.wait()
    time.sleep(0.5)
    support.start_broker(case, settings=settings)
    restart_time = time.time()
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    time.sleep(1)
    client.execute_sql("INSERT INTO breaker_command VALUES (0, 7, true)", timeout=0.3, criticality=15)
    support.require_condition(lambda: device.messages, "command or report")
    if not device.list_commands():
        raise PromiseBroken(
            f"the trip was reported as {device.list_reports()[0]['reason']}: the connector reconnected "
            f"{device.messages[0][0] - restart_time:.1f} s after the broker's restart, "
            f"and used {read_cpu_seconds(connector.process) - cpu_seconds:.1f} s of CPU time"
        )


run_case(check_reconnection)
