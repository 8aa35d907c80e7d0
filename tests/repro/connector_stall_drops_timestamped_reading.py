"""docs/connectors.md: a reading with its own timestamp is stored. Only `arrival` cannot date a delayed message.

Trigger:  one mapping has a meter table with `arrival` and `valid_for` 500 ms, and a breaker's position, which the
          device reports on change with its own timestamp and QoS 1, with `valid_for` 1 h. The connector is paused
          for 1 s, during which the breaker opens.
Expected: the position becomes "open", as in 58365e87.
Got:      the connector drops the backlog of every table. The breaker stays "closed", as a fresh reading, for an hour.
Control:  the connector is not paused.
"""

import signal
import time

from checkers import connector_support as support
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE meter (site integer, id integer, kw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer, id integer, is_open boolean, sampled_at timestamptz, PRIMARY KEY (site, id))
WITH (site_column = site, time_column = sampled_at, valid_for = '1h');
"""
MAPPING = f"""{support.BROKER_SECTION}
[[reading]]
topic = "meter/+"
table = "meter"
constants = {{ site = 0 }}
columns = {{ id = "topic:2", kw = "payload", sampled_at = "arrival" }}
[[reading]]
topic = "breaker/+"
table = "breaker"
constants = {{ site = 0 }}
columns = {{ id = "topic:2", is_open = "/is_open", sampled_at = "/time" }}
"""
QUERY = "SELECT is_open FROM breaker WHERE site = 0 AND id = 7"


def check_position(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    support.start_broker(case)
    connector = support.start_connector(cluster, "mqtt", MAPPING)
    device = support.MqttClient()
    device.publish_message("breaker/7", {"is_open": False, "time": time.time()}, qos=1)
    support.require_condition(lambda: support.query_rows(case, client, QUERY), "first position")
    if not case.is_control:
        connector.process.send_signal(signal.SIGSTOP)
    time.sleep(0.9)
    device.publish_message("breaker/7", {"is_open": True, "time": time.time()}, qos=1)
    time.sleep(0.1)
    connector.process.send_signal(signal.SIGCONT)
    time.sleep(2)
    expect_equal("is_open, 2 s after the breaker has opened", support.query_rows(case, client, QUERY), [(True,)])


run_case(check_position)
