"""docs/connectors.md: the broker must support MQTT 5, and a dropped message is counted and logged.

Trigger:  the topic of a reading is the shared subscription `$share/firmdb/meter/7`, with which two connectors divide a
          load.
Expected: its messages are stored, or the mapping is rejected.
Got:      the mapping is accepted and the broker delivers the messages. Each is dropped without an error or a count.
Control:  the topic is `meter/7`.
"""

import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, wait_until

TABLE = """CREATE TABLE meter (site integer PRIMARY KEY, kw float8, sampled_at timestamptz)
WITH (site_column = site, time_column = sampled_at, valid_for = '60s')"""


def check_subscription(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(TABLE)
    support.start_broker(case)
    topic_filter = "meter/7" if case.is_control else "$share/firmdb/meter/7"
    mapping = f'{support.BROKER_SECTION}[[reading]]\ntopic = "{topic_filter}"\ntable = "meter"\n'
    mapping += 'constants = { site = 0 }\ncolumns = { kw = "/kw", sampled_at = "/time" }\n'
    mapping_file = case.root / "checked.toml"
    mapping_file.write_text(mapping)
    result = cluster.run_command("connect", "mqtt", str(mapping_file), "--check")
    if result.returncode != 0 and "share" in result.stderr:
        return f"the mapping was rejected: {result.stderr.strip()}"
    connector = support.start_connector(cluster, "mqtt", mapping)
    support.MqttClient().publish_message("meter/7", {"kw": 5, "time": time.time()})
    if not wait_until(lambda: support.query_rows(case, client, "SELECT kw FROM meter WHERE site = 0") == [(5,)], 5):
        raise PromiseBroken(f"the reading was not stored; the log is {connector.read_log()!r}")
    return "the reading was stored"


run_case(check_subscription)
