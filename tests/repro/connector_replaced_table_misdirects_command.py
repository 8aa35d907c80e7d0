"""docs/connectors.md: a command of a replaced table is reported as `invalid`, and not sent.

Trigger:  a migration replaces the command table by one with the column `bay` before `breaker`, while the connector
          runs. A command for breaker 7 of bay 3 follows at once.
Expected: the command is reported, or goes to breaker/7/set.
Got:      breaker 3 is told to open. The connector does not have the new definition yet, and uses the old columns.
Control:  the command comes 3 s after the migration.
"""

import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

MIGRATION = """
DROP TABLE breaker_command;
CREATE TABLE breaker_command (site integer, bay integer, breaker integer, is_open boolean,
    PRIMARY KEY (site, bay, breaker)) WITH (site_column = site);
"""
ATTEMPT_COUNT = 5


def check_command_topic(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    for attempt in range(ATTEMPT_COUNT):
        connector = support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)
        client.apply_definitions(MIGRATION)
        if case.is_control:
            time.sleep(3)
        client.execute_sql("INSERT INTO breaker_command VALUES (0, 3, 7, true)", timeout=20)
        support.require_condition(lambda: device.messages, "command or report")
        for command in device.list_commands():
            if command["topic"] != "breaker/7/set":
                raise PromiseBroken(
                    f"attempt {attempt}: the command for breaker 7 went to {command['topic']} as {command['row']}"
                )
        time.sleep(0.3)
        connector.stop_process()
        device.messages.clear()
        client.apply_definitions("DROP TABLE breaker_command;" + support.COMMAND_TABLE)


run_case(check_command_topic)
