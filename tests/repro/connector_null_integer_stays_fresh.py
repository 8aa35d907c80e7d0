"""docs/connectors.md: "A null number is missing data". P3: no committed transaction omits a missing reading.

Trigger:  two meters report 600 kW into an integer column. Then one of them reports {"kw": null}.
Expected: the sum of the loads fails with `stale_reading`.
Got:      it commits with 600. The row is stored as a fresh sample whose value is NULL.
Control:  the column is float8.
"""

import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, wait_until

TABLE = """CREATE TABLE meter (site integer, id integer, kw {}, sampled_at timestamptz, PRIMARY KEY (site, id))
WITH (site_column = site, time_column = sampled_at, valid_for = '60s')"""
MAPPING = f"""{support.BROKER_SECTION}[[reading]]
topic = "meter/+"
table = "meter"
constants = {{ site = 0 }}
columns = {{ id = "topic:2", kw = "/kw", sampled_at = "/time" }}
"""
QUERY = "SELECT sum(kw) FROM meter WHERE site = 0"


def check_missing_data(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(TABLE.format("float8" if case.is_control else "integer"))
    support.start_broker(case)
    support.start_connector(cluster, "mqtt", MAPPING)
    meters = support.MqttClient()
    for meter_id in (1, 2):
        meters.publish_message(f"meter/{meter_id}", {"kw": 600, "time": time.time()})
    support.require_condition(lambda: support.query_rows(case, client, QUERY) == [(1200,)], "sum of both meters")

    meters.publish_message("meter/2", {"kw": None, "time": time.time()})
    if not wait_until(lambda: support.query_rows(case, client, QUERY) is None, 5):
        raise PromiseBroken(f"the sum without meter 2 committed: {support.query_rows(case, client, QUERY)}")


run_case(check_missing_data)
