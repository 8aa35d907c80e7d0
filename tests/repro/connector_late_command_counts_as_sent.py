"""docs/connectors.md: no command is published after its deadline, and a missed one is reported.

Trigger:  the link from the connector to the broker drops all packets for 2 s, which is below the keep-alive timeout.
          A trip with a deadline of 300 ms commits at the start of that time.
Expected: the trip is reported as `expired`, because it did not reach the broker by its deadline.
Got:      TCP retransmits it seconds late. The connector counts it as `sent` and acknowledges the cursor. A device that
          checks `deadline`, as it must, discards it, so the trip is missed without a report or a log line.
Control:  the link drops nothing.
"""

import time
from datetime import datetime

from checkers import connector_support as support
from checkers import links
from harness import Case, PromiseBroken, run_case, wait_until

DEVICE_PORT = 1884


def check_report(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case, settings=f"listener {DEVICE_PORT} 127.0.0.1\n")
    support.require_condition(lambda: support.is_port_open(DEVICE_PORT), "listener for the device")
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC, port=DEVICE_PORT)
    connector = support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)

    if not case.is_control:
        links.apply_filter(f"add rule inet cuts input tcp dport {support.BROKER_PORT} drop")
    client.execute_sql("INSERT INTO breaker_command VALUES (0, 7, true)", timeout=0.3, criticality=15)
    time.sleep(2)
    cluster.repair_links()
    support.require_condition(lambda: device.messages, "command or report")
    if wait_until(device.list_reports, 3):
        return
    command = device.list_commands()[0]
    delay_seconds = command["arrived_at"] - datetime.fromisoformat(command["deadline"]).timestamp()
    if delay_seconds > 0:
        raise PromiseBroken(
            f"the broker received the trip {delay_seconds:.1f} s after its deadline, and there is no report; "
            f"the connector logged {connector.read_log().count('missed command')} missed commands"
        )


run_case(check_report)
