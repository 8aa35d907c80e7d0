"""docs/connectors.md: "Retained messages are ignored". P3: no committed transaction uses an expired reading.

Trigger:  a substation's broker is bridged to the connector's. A meter has published a retained value, and has then
          died. The mapping uses `arrival`. Later the substation's broker restarts, so the bridge reconnects.
Expected: the reading stays stale.
Got:      the retained value is stored as a new sample, and its rule trips a breaker.
Control:  the meter's message is not retained.
"""

import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, wait_until

SUBSTATION_PORT = 1884
SCHEMA = f"""{support.COMMAND_TABLE}
CREATE TABLE meter (site integer, id integer, kw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE PROCEDURE open_breaker(p_breaker integer) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO breaker_command VALUES (0, p_breaker, true); END $$;
CREATE RULE overload AS ON UPDATE TO meter WHERE NEW.kw > 1000 DO ALSO SELECT trigger_transaction(open_breaker(NEW.id));
"""
MAPPING = f"""{support.COMMAND_MAPPING}[[reading]]
topic = "meter/+"
table = "meter"
constants = {{ site = 0 }}
columns = {{ id = "topic:2", kw = "/kw", sampled_at = "arrival" }}
"""


def check_retained_message(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    support.start_broker(case)
    settings = f"""persistence true
persistence_location {case.root}/
connection control_center
address 127.0.0.1:{support.BROKER_PORT}
topic meter/# out 1
"""
    substation_broker = support.start_broker(case, SUBSTATION_PORT, settings)
    observer = support.MqttClient("meter/+")
    time.sleep(1)
    meter = support.MqttClient(port=SUBSTATION_PORT)
    meter.publish_message("meter/7", {"kw": 1500}, is_retained=not case.is_control)
    support.require_condition(lambda: observer.messages, "message through the bridge")
    published_at = time.time()
    meter.close()

    breaker = support.MqttClient(support.COMMAND_FILTER)
    support.start_connector(cluster, "mqtt", MAPPING)
    time.sleep(5)
    assert not breaker.messages
    substation_broker.terminate()
    substation_broker.wait(10)
    support.start_broker(case, SUBSTATION_PORT, settings)
    if wait_until(lambda: breaker.messages, 5):
        command = breaker.list_commands()[0]
        age_seconds = command["arrived_at"] - published_at
        raise PromiseBroken(f"a retained value, {age_seconds:.1f} s old with valid_for = 2 s, sent {command['row']}")

    support.MqttClient(port=SUBSTATION_PORT).publish_message("meter/8", {"kw": 1500})
    support.require_condition(lambda: breaker.messages, "trip for a new sample")


run_case(check_retained_message)
