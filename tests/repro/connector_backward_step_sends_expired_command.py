"""docs/connectors.md: no command is published after its deadline. docs/clocks.md: a backward step extends no deadline.

Trigger:  a command with a deadline of 300 ms commits while the connector is stopped. 3 s later all clocks step back
          by 60 s, as when a fast time source is corrected. The connector then starts.
Expected: the command is reported as `expired`.
Got:      it is published seconds after its deadline, with a `deadline` almost a minute ahead of the device's clock.
Control:  the clocks do not step.
"""

import time
from datetime import datetime

from checkers import clock_offset
from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

CLOCK_ERROR_SECONDS = 60
TIMEOUT_SECONDS = 0.3


def check_expired_command(case: Case) -> None:
    cluster = case.create_cluster(site_count=1, replica_count=1)
    environment = clock_offset.set_clock_offset(case.root, 0 if case.is_control else CLOCK_ERROR_SECONDS)
    cluster.start_nodes(*cluster.nodes, environment=environment)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING).stop_process()

    client.execute_sql("INSERT INTO breaker_command VALUES (0, 7, false)", timeout=TIMEOUT_SECONDS)
    deadline = time.time() + TIMEOUT_SECONDS
    time.sleep(3)
    clock_offset.set_clock_offset(case.root, 0)
    time.sleep(3)
    support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)
    support.require_condition(lambda: device.messages, "command or report")
    for command in device.list_commands():
        seconds_left = datetime.fromisoformat(command["deadline"]).timestamp() - command["arrived_at"]
        raise PromiseBroken(
            f"{command['row']} was published {command['arrived_at'] - deadline:.1f} s after its deadline, "
            f"and its `deadline` field is {seconds_left:.1f} s ahead of the device's clock"
        )
    assert [report["reason"] for report in device.list_reports()] == ["expired"]


run_case(check_expired_command)
