"""docs/operations.md, Upgrading: a mapping of the previous release keeps working.

Trigger:  no fault. A mapping has only readings: one table with `arrival`, and one with the device's timestamp. The
          broker allows one session for each user, with mosquitto's `use_username_as_clientid`.
Expected: every message is stored, as on 58365e87.
Got:      the connector's two connections displace each other every 100 ms, and about half of the messages are lost.
Control:  the broker uses the connector's client identifiers.
"""

import time

from checkers import connector_support as support
from harness import Case, expect_equal, run_case

DEVICE_PORT = 1884
SENSOR_COUNT = 100
TABLES = ("meter", "breaker")
TABLE = """CREATE TABLE {} (site integer, id integer, sampled_at timestamptz, PRIMARY KEY (site, id))
WITH (site_column = site, time_column = sampled_at, valid_for = '1h');"""
MAPPING = f"""{support.BROKER_SECTION}username = "relay"
[[reading]]
topic = "meter/+"
table = "meter"
constants = {{ site = 0 }}
columns = {{ id = "topic:2", sampled_at = "arrival" }}
[[reading]]
topic = "breaker/+"
table = "breaker"
constants = {{ site = 0 }}
columns = {{ id = "topic:2", sampled_at = "/time" }}
"""


def check_readings(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions("".join(map(TABLE.format, TABLES)))
    setting = "" if case.is_control else "use_username_as_clientid true\n"
    support.start_broker(case, settings=f"{setting}listener {DEVICE_PORT} 127.0.0.1\n")
    support.start_connector(cluster, "mqtt", MAPPING)
    time.sleep(1)
    device = support.MqttClient(port=DEVICE_PORT)
    for sensor in range(SENSOR_COUNT):
        for table in TABLES:
            device.publish_message(f"{table}/{sensor}", {"time": time.time()}, qos=1)
        time.sleep(0.02)
    time.sleep(1)
    counts = {table: client.execute_sql(f"SELECT count(*) FROM {table}").rows[0][0] for table in TABLES}
    expect_equal("sensors by table", counts, dict.fromkeys(TABLES, SENSOR_COUNT))


run_case(check_readings)
