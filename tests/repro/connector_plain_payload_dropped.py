"""docs/connectors.md: a source can be "the whole `payload`".

Trigger:  devices publish plain text, as many relays and meters do: `on` and then `off` for a boolean, `closed` and then
          `open` for a text, and `12.5` and then `nan` for a number.
Expected: each payload is converted like the same text in a JSON string or a topic level, so `nan` is missing data.
Got:      each payload but `12.5` is dropped with a JSON parse error. The failed meter keeps its fresh value of 12.5.
Control:  each payload has quotes.
"""

import json

from checkers import connector_support as support
from harness import Case, expect_equal, run_case, wait_until

# For each table: the column type, the payloads, and the expected rows after them. None is a stale reading.
TABLES = {
    "relay": ("boolean", ["on", "off"], [(False,)]),
    "disconnector": ("text", ["closed", "open"], [("open",)]),
    "meter": ("float8", ["12.5", "nan"], None),
}


def check_payloads(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    mapping = support.BROKER_SECTION
    for table, (column_type, _, _) in TABLES.items():
        client.apply_definitions(
            f"""CREATE TABLE {table} (site integer PRIMARY KEY, state {column_type}, sampled_at timestamptz)
            WITH (site_column = site, time_column = sampled_at, valid_for = '60s')"""
        )
        mapping += f'[[reading]]\ntopic = "{table}"\ntable = "{table}"\nconstants = {{ site = 0 }}\n'
        mapping += 'columns = { state = "payload", sampled_at = "arrival" }\n'
    support.start_broker(case)
    support.start_connector(cluster, "mqtt", mapping)
    devices = support.MqttClient()
    for table, (_, payloads, _) in TABLES.items():
        for payload in payloads:
            devices.publish_message(table, json.dumps(payload) if case.is_control else payload)

    def read_states() -> dict:
        return {name: support.query_rows(case, client, f"SELECT state FROM {name} WHERE site = 0") for name in TABLES}

    expected = {table: rows for table, (_, _, rows) in TABLES.items()}
    wait_until(lambda: read_states() == expected, 8)
    expect_equal("states", read_states(), expected)


run_case(check_payloads)
