"""docs/connectors.md: a lost broker connection costs the commands of the outage. The brief: critical work is on time.

Trigger:  17,000 commands expire while the broker, which is 4 ms away, is down. The broker returns, and the connector
          reconnects. A trip of criticality 15 with a deadline of 300 ms commits 0.5 s later.
Expected: the trip is published, ahead of the reports, as it is with a smaller backlog.
Got:      reports count towards the limit of 16,384 pending commands, which cancels the subscription until the last
          report is acknowledged. The trip waits at the site for seconds, and expires.
Control:  15,000 commands expire.
"""

import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

PROXY_PORT = 1884
BATCH_SIZE = 500
TRIP_BREAKER = 1_000_000
BROKER_SETTINGS = "set_tcp_nodelay true\nmax_queued_messages 100000\n"


def check_trip(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    mapping = support.COMMAND_MAPPING.replace(support.BROKER_SECTION, f"{support.BROKER_SECTION}port = {PROXY_PORT}\n")
    support.start_broker(case, settings=BROKER_SETTINGS)
    device = support.MqttClient(f"breaker/{TRIP_BREAKER}/set")
    connector = support.Connector(cluster, "mqtt", mapping)
    connector.start_process()
    support.require_condition(lambda: "following the site's changes" in connector.read_log(), "subscription")

    for first_breaker in range(0, 15_000 if case.is_control else 17_000, BATCH_SIZE):
        client.execute_sql(
            "INSERT INTO breaker_command SELECT 0, breaker, true FROM unnest($1::int[]) AS breaker",
            [list(range(first_breaker, first_breaker + BATCH_SIZE))],
            timeout=2,
        )
    time.sleep(3)
    support.start_delay_proxy(PROXY_PORT, 0.004)
    connector.wait_until_ready()
    time.sleep(0.5)
    client.execute_sql("INSERT INTO breaker_command VALUES (0, $1, true)", [TRIP_BREAKER], timeout=0.3, criticality=15)

    def list_trip_reports() -> list[str]:
        return [line for line in connector.read_log().splitlines() if f'"breaker":{TRIP_BREAKER}' in line]

    support.require_condition(lambda: device.messages or list_trip_reports(), "command or report of the trip")
    if not device.messages:
        raise PromiseBroken(f"the trip was not published, although the broker was connected: {list_trip_reports()[0]}")


run_case(check_trip)
