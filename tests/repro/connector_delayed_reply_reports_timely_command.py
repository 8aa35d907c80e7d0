"""docs/connectors.md: `expired` means that "the deadline passed before the broker had accepted the command".

Trigger:  mosquitto has its default settings, so it uses Nagle's algorithm. Each transaction commits three commands with
          a deadline of 30 ms.
Expected: no command that the device has received 10 ms before its deadline is reported.
Got:      the broker holds back the later PUBACK packets until the connector's delayed TCP acknowledgement, for 40 ms.
Control:  the broker has `set_tcp_nodelay true`.
"""

import contextlib
import json
import time
from datetime import datetime

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

TRANSACTION_COUNT = 60
COMMANDS = "INSERT INTO breaker_command VALUES (0, $1, true), (0, $1 + 1, true), (0, $1 + 2, true)"


def check_reports(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case, settings="set_tcp_nodelay true\n" if case.is_control else "")
    device = support.MqttClient(support.COMMAND_FILTER)
    monitor = support.MqttClient(support.REPORT_TOPIC)
    support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)
    for index in range(TRANSACTION_COUNT):
        with contextlib.suppress(case.firmdb.Error):
            client.execute_sql(COMMANDS, [3 * index], timeout=0.03)
        time.sleep(0.1)
    commands = [(arrived_at, json.loads(payload)) for arrived_at, _, payload in device.messages]
    timely = {
        command["sequence"]
        for arrived_at, command in commands
        if arrived_at + 0.01 < datetime.fromisoformat(command["deadline"]).timestamp()
    }
    assert len(timely) > TRANSACTION_COUNT
    reported = timely & {json.loads(payload)["sequence"] for _, _, payload in monitor.messages}
    summary = f"{len(reported)} of {len(timely)} timely commands were reported as missed"
    # A loaded host can stall the connector between a publication and its reply.
    if len(reported) > len(timely) / 20:
        raise PromiseBroken(summary)
    return summary


run_case(check_reports)
