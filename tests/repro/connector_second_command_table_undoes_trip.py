"""docs/connectors.md, Commands: "The commands of one topic keep their order"; "give a table one row for each topic".

Trigger:  plain use. Operators and the protection have a command table each, with one row for each breaker and the same
          topic, `breaker/{breaker}/set`. An operator at site 0 closes a breaker of site 1 just before a trip of
          criticality 15 opens it.
Expected: the closing, which has committed first, is published before the trip or is reported as `superseded`.
Got:      it is published after the trip, with a higher `sequence`, so the breaker ends closed. 58365e87 does the same.
Control:  each trip starts 30 ms after the operator's commit.
"""

import concurrent.futures
import random
import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

PAIR_COUNT = 300
MAPPING = support.COMMAND_MAPPING + '[[command]]\ntable = "trip_command"\ntopic = "breaker/{breaker}/set"\n'


def check_commands(case: Case) -> None:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    operator, protection = cluster.connect_client(0), cluster.connect_client(1)
    operator.apply_definitions(support.COMMAND_TABLE + support.COMMAND_TABLE.replace("breaker_command", "trip_command"))
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    print(support.start_connector(cluster, "mqtt", MAPPING, "--site", "1").read_log())
    tripped_breakers = []
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        for breaker in range(PAIR_COUNT):
            closing = pool.submit(
                operator.execute_sql, "INSERT INTO breaker_command VALUES (1, $1, false)", [breaker], timeout=5
            )
            if case.is_control:
                closing.result()
            time.sleep(0.03 if case.is_control else random.uniform(0, 0.002))
            trip = protection.execute_sql(
                "INSERT INTO trip_command VALUES (1, $1, true)", [breaker], timeout=5, criticality=15
            )
            closed_at = operator.get_outcome(closing.result().transaction_id).timestamp
            if closed_at < protection.get_outcome(trip.transaction_id).timestamp:
                tripped_breakers.append(breaker)
    support.require_condition(lambda: len(device.messages) >= 2 * PAIR_COUNT, "delivery or report of every command")
    is_open = {command["row"]["breaker"]: command["row"]["is_open"] for command in device.list_commands()}
    if closed_breakers := [breaker for breaker in tripped_breakers if not is_open[breaker]]:
        raise PromiseBroken(f"{len(closed_breakers)} of {len(tripped_breakers)} trips were undone by an older closing")


run_case(check_commands)
