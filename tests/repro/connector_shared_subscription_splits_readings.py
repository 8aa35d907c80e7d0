"""docs/connectors.md: a `topic` may be a shared subscription, and each [[reading]] stores its messages.

Trigger:  no fault. One connector maps the messages of `$share/feeds/bay/+` to two tables with `arrival`: a current with
          `valid_for` 10 s, and a breaker's position with `valid_for` 1 h. Twenty bays report once.
Expected: each table has 20 sensors.
Got:      each has 10. The tables have a connection each, both are members of the group, and the broker gives a message
          to only one member. No error is logged.
Control:  both tables have the same `valid_for`.
"""

import time

from checkers import connector_support as support
from harness import Case, expect_equal, run_case

BAY_COUNT = 20
SCHEMA = """
CREATE TABLE meter (site integer, id integer, amperes float8, sampled_at timestamptz, PRIMARY KEY (site, id))
WITH (site_column = site, time_column = sampled_at, valid_for = '{meter_validity}');
CREATE TABLE breaker (site integer, id integer, is_open boolean, sampled_at timestamptz, PRIMARY KEY (site, id))
WITH (site_column = site, time_column = sampled_at, valid_for = '1h');
"""
MAPPING = f"""{support.BROKER_SECTION}
[[reading]]
topic = "$share/feeds/bay/+"
table = "meter"
constants = {{ site = 0 }}
columns = {{ id = "topic:2", amperes = "/amperes", sampled_at = "arrival" }}
[[reading]]
topic = "$share/feeds/bay/+"
table = "breaker"
constants = {{ site = 0 }}
columns = {{ id = "topic:2", is_open = "/is_open", sampled_at = "arrival" }}
"""


def check_readings(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(meter_validity="1h" if case.is_control else "10s"))
    support.start_broker(case)
    connector = support.start_connector(cluster, "mqtt", MAPPING)
    time.sleep(1)
    device = support.MqttClient()
    for bay in range(BAY_COUNT):
        device.publish_message(f"bay/{bay}", {"amperes": 400, "is_open": True}, qos=1)
    time.sleep(1)
    print(connector.read_log())
    counts = {table: client.execute_sql(f"SELECT count(*) FROM {table}").rows[0][0] for table in ("meter", "breaker")}
    expect_equal("sensors by table", counts, {"meter": BAY_COUNT, "breaker": BAY_COUNT})


run_case(check_readings)
