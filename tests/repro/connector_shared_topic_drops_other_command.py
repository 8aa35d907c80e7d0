"""A committed command is published, although a more critical one for another device shares its topic.

Trigger:  plain use, with one topic for a bay controller, whose payload names the breaker. An operator at site 0 opens
          one breaker of site 1 while a trip of criticality 15 opens another. The transactions share no row.
Expected: both commands are published, as in 58365e87.
Got:      the operator's committed command is never published. It is reported as `superseded` by the trip of another
          breaker, and its breaker stays closed.
Control:  each trip starts 30 ms after the operator's commit.
"""

import concurrent.futures
import random
import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

PAIR_COUNT = 200
MAPPING = support.COMMAND_MAPPING.replace("breaker/{breaker}/set", "bay/17/set")
INSERT = "INSERT INTO breaker_command VALUES (1, $1, true)"


def check_commands(case: Case) -> None:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    operator, protection = cluster.connect_client(0), cluster.connect_client(1)
    operator.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case)
    device = support.MqttClient("bay/17/set", support.REPORT_TOPIC)
    support.start_connector(cluster, "mqtt", MAPPING, "--site", "1")
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        for index in range(PAIR_COUNT):
            opening = pool.submit(operator.execute_sql, INSERT, [2 * index], timeout=5)
            if case.is_control:
                opening.result()
            time.sleep(0.03 if case.is_control else random.uniform(0, 0.002))
            protection.execute_sql(INSERT, [2 * index + 1], timeout=5, criticality=15)
            opening.result()
    support.require_condition(lambda: len(device.messages) >= 2 * PAIR_COUNT, "delivery or report of every command")
    if reports := device.list_reports():
        raise PromiseBroken(f"{len(reports)} of {PAIR_COUNT} operator's commands were not published: {reports[0]}")


run_case(check_commands)
