"""docs/connectors.md: a command that the broker refuses is reported as `refused`, and the others are sent.

Trigger:  the broker refuses an unauthorized PUBLISH with DISCONNECT 0x87, as MQTT 5 allows and HiveMQ does. A proxy
          gives mosquitto that behavior for breaker 99. One command for that breaker has a deadline of 5 s. Five trips
          of other breakers follow, each with a deadline of 500 ms.
Expected: the first command is reported, and the trips are sent.
Got:      every new connection starts with the denied command and ends there. Each trip until its deadline expires.
Control:  the broker refuses with PUBACK 0x87.
"""

import contextlib
import socket
import threading
import time

from checkers import connector_support as support
from harness import Case, expect_equal, run_case

PROXY_PORT = 1885
DENIED_TOPIC = support.encode_string("breaker/99/set")
NOT_AUTHORIZED = b"\x87\x00"
TRIPPED_BREAKERS = [1, 2, 3, 4, 5]


def start_authorizing_proxy(should_disconnect: bool) -> None:
    def forward_packets(source: socket.socket, destination: socket.socket, is_upstream: bool) -> None:
        reader = source.makefile("rb")
        with contextlib.suppress(OSError, IndexError):
            while True:
                first_byte = reader.read(1)[0]
                body = reader.read(support.read_variable_integer(lambda: reader.read(1)[0]))
                if not (is_upstream and first_byte >> 4 == 3 and body.startswith(DENIED_TOPIC)):
                    destination.sendall(support.encode_packet(first_byte, body))
                elif should_disconnect:
                    source.sendall(support.encode_packet(0xE0, NOT_AUTHORIZED))
                    break
                else:
                    message_id = body[len(DENIED_TOPIC) :][:2]
                    source.sendall(support.encode_packet(0x40, message_id + NOT_AUTHORIZED))
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections() -> None:
        while True:
            connector, broker = listener.accept()[0], socket.create_connection(("127.0.0.1", support.BROKER_PORT))
            for arguments in ((connector, broker, True), (broker, connector, False)):
                threading.Thread(target=forward_packets, args=arguments, daemon=True).start()

    listener = socket.create_server(("127.0.0.1", PROXY_PORT))
    threading.Thread(target=accept_connections, daemon=True).start()


def check_trips(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case)
    start_authorizing_proxy(should_disconnect=not case.is_control)
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    mapping = support.COMMAND_MAPPING.replace("[[command]]", f"port = {PROXY_PORT}\n[[command]]")
    support.start_connector(cluster, "mqtt", mapping)

    client.execute_sql("INSERT INTO breaker_command VALUES (0, 99, false)", timeout=5)
    for breaker in TRIPPED_BREAKERS:
        time.sleep(0.5)
        client.execute_sql("INSERT INTO breaker_command VALUES (0, $1, true)", [breaker], timeout=0.5, criticality=15)
    support.require_condition(lambda: len(device.messages) > len(TRIPPED_BREAKERS), "result for each command")
    reports = [(report["row"]["breaker"], report["reason"]) for report in device.list_reports()]
    sent_breakers = sorted({command["row"]["breaker"] for command in device.list_commands()})
    expect_equal(f"sent trips, with the reports {reports}", sent_breakers, TRIPPED_BREAKERS)


run_case(check_trips)
