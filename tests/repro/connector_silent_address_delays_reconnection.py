"""docs/connectors.md: a lost broker connection costs only the commands that the broker had not answered.

Trigger:  the broker's name has two addresses. The first works, and the second drops packets, as that of a firewalled
          or powered-off host does. The broker restarts within 0.5 s. A trip with a deadline of 300 ms commits each
          0.5 s afterwards. The argument `plain` leaves TLS out.
Expected: the trips are published, as in 58365e87, which reconnects to the first address.
Got:      the connector moves to the second address. With TLS, it blocks in connect() until the kernel gives up, after
          about 130 s, and every trip expires. Without TLS, it waits for 5 s.
Control:  the second address refuses connections.
"""

import subprocess
import time

from checkers import connector_support as support
from checkers import links
from harness import Case, PromiseBroken, replace_system_file, run_case

TLS_PORT = 8883
CERTIFICATE_COMMAND = (
    "openssl req -x509 -newkey rsa:2048 -nodes -keyout broker.key -out broker.pem -days 1 -subj /CN=broker.test "
    "-addext subjectAltName=DNS:broker.test"
)


def check_reconnection(case: Case) -> str:
    has_tls = "plain" not in case.arguments
    (case.root / "hosts").write_text("127.0.0.1 broker.test\n127.0.0.2 broker.test\n")
    replace_system_file("/etc/hosts", case.root / "hosts")
    subprocess.run(CERTIFICATE_COMMAND.split(), cwd=case.root, capture_output=True, check=True)
    settings = f"listener {TLS_PORT} 127.0.0.1\ncertfile {case.root}/broker.pem\nkeyfile {case.root}/broker.key\n"
    mapping = support.COMMAND_MAPPING.replace(
        '"127.0.0.1"', '"broker.test"' + (f'\nca_file = "{case.root}/broker.pem"' if has_tls else "")
    )
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    if not case.is_control:
        links.apply_filter("add rule inet cuts input ip daddr 127.0.0.2 drop")
    broker = support.start_broker(case, settings=settings)
    support.start_connector(cluster, "mqtt", mapping)

    broker.terminate()
    broker.wait()
    time.sleep(0.4)
    support.start_broker(case, settings=settings)
    device = support.MqttClient(support.COMMAND_FILTER)
    trip_count = 30 if has_tls else 8
    for breaker in range(trip_count):
        time.sleep(0.5)
        client.execute_sql("INSERT INTO breaker_command VALUES (0, $1, true)", [breaker], timeout=0.3, criticality=15)
    time.sleep(0.5)
    summary = f"{len(device.messages)} of {trip_count} trips were published in the {trip_count / 2} s after the restart"
    # With TLS, the release needs 5 s: connector_tls_reconnect_stalls.
    if len(device.messages) < trip_count / 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_reconnection)
