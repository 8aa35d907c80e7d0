"""docs/connectors.md: a `gap` report means that the site no longer retains changes, or the role may not read them.

Trigger:  plain use. A primary and a standby start together, with a new cursor, at a site with three shards.
Expected: no report, as in 58365e87. The cluster has never had a command.
Got:      a `gap` report with `missed_count` 1. One connector finds the cursor that the other has yet to confirm.
Control:  the standby starts when the primary is ready.
"""

import time

from checkers import client_support
from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

START_COUNT = 10


def check_reports(case: Case) -> None:
    cluster = client_support.start_sharded_cluster(case, [3])
    cluster.connect_client().apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case)
    monitor = support.MqttClient("firmdb/+/missed")
    for index in range(START_COUNT):
        mapping = support.COMMAND_MAPPING.replace('"bay"', f'"bay_{index}"')
        primary = support.Connector(cluster, "mqtt", mapping, name="primary")
        standby = support.Connector(cluster, "mqtt", mapping, "--standby", name="standby")
        primary.start_process()
        if case.is_control:
            primary.wait_until_ready()
        standby.start_process()
        for connector in (primary, standby):
            connector.wait_until_ready()
        time.sleep(0.2)
        primary.stop_process()
        standby.stop_process()
    if topics := {topic for _, topic, _ in monitor.messages}:
        raise PromiseBroken(f"{len(topics)} of {START_COUNT} new cursors reported {monitor.messages[0][2].decode()}")


run_case(check_reports)
