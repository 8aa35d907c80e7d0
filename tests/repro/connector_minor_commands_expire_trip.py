"""The brief: critical work is on time in a storm of 10,000 actions. P5: overload sheds the lowest criticality first.

Trigger:  the broker is 4 ms away. 10,000 commands of criticality 0 commit, with a deadline of 30 s. Then a trip of
          criticality 15 commits for another device, with a deadline of 300 ms.
Expected: the trip is sent.
Got:      it is reported as `expired`, while every minor command is sent. The connector has one queue in the order of
          the stream, and sends 20 commands in each round trip.
Control:  there are 10 minor commands.
"""

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

PROXY_PORT = 1885
ROUND_TRIP_SECONDS = 0.004
BATCH_SIZE = 500
SCHEMA = f"""{support.COMMAND_TABLE}
CREATE TABLE load_limit (site integer, meter integer, kw float8, PRIMARY KEY (site, meter))
WITH (site_column = site);"""
MAPPING = support.COMMAND_MAPPING.replace("[[command]]", f"port = {PROXY_PORT}\n[[command]]")
MAPPING += '[[command]]\ntable = "load_limit"\ntopic = "meter/{meter}/limit"\n'


def check_trip(case: Case) -> None:
    minor_count = 10 if case.is_control else 10_000
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    support.start_broker(case, settings="set_tcp_nodelay true\n")
    support.start_delay_proxy(PROXY_PORT, ROUND_TRIP_SECONDS)
    breaker = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    meters = support.MqttClient("meter/+/limit")
    support.start_connector(cluster, "mqtt", MAPPING)

    for first_meter in range(0, minor_count, BATCH_SIZE):
        meter_ids = range(first_meter, min(minor_count, first_meter + BATCH_SIZE))
        rows = ", ".join(f"(0, {meter_id}, 5)" for meter_id in meter_ids)
        client.execute_sql(f"INSERT INTO load_limit VALUES {rows}", timeout=30, criticality=0)
    client.execute_sql("INSERT INTO breaker_command VALUES (0, 7, true)", timeout=0.3, criticality=15)
    support.require_condition(lambda: breaker.messages and len(meters.messages) >= minor_count, "end of the storm", 40)
    if not breaker.list_commands():
        raise PromiseBroken(f"{len(meters.messages)} minor commands were sent, but no trip: {breaker.list_reports()}")


run_case(check_trip)
