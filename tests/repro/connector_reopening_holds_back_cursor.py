"""docs/connectors.md: a connector acknowledges its finished commands every 20 ms, and only a crash repeats any.

Trigger:  a site has three shards and an unrelated split table. The broker is paused for 3 s while 300 commands commit.
          All are then delivered. 3 s later, the idle connector is stopped with SIGTERM and started.
Expected: the cursor has passed all commands, and none is sent again, as in 58365e87.
Got:      the cursor stays before half of them for as long as no further command comes, and they are sent again.
          The subscriptions with which the connector reopens its cursor number the merged records differently.
Control:  the broker is not paused.
"""

import signal
import time

from checkers import client_support
from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

COMMAND_COUNT = 300


def check_cursor(case: Case) -> None:
    cluster = client_support.start_sharded_cluster(case, [3])
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE + client_support.COMMAND_TABLE)
    broker = support.start_broker(case, settings="set_tcp_nodelay true\n")
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    connector = support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)
    if not case.is_control:
        broker.send_signal(signal.SIGSTOP)
    for index in range(COMMAND_COUNT):
        client.execute_sql("INSERT INTO breaker_command VALUES (0, $1, true)", [index], timeout=30)
        client.execute_sql("INSERT INTO command VALUES (0, $1, '')", [index], timeout=30)
    time.sleep(3)
    broker.send_signal(signal.SIGCONT)
    support.require_condition(lambda: len(device.messages) >= COMMAND_COUNT, "delivery of every command")
    time.sleep(3)
    connector.stop_process()
    connector.start_process()
    connector.wait_until_ready()
    time.sleep(1)
    if repeat_count := len(device.messages) - COMMAND_COUNT:
        raise PromiseBroken(f"{repeat_count} of {COMMAND_COUNT} commands were sent again after a clean restart")


run_case(check_cursor)
