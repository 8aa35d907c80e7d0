"""P3: no committed transaction uses an expired reading. docs/connectors.md: `arrival` is a message's arrival time.

Trigger:  the connector is paused for 4 s. In its first moments a meter reports an overload once, and then normal loads.
          The messages reach the connector's socket at once. The table has valid_for = 500 ms.
Expected: no trip, because the overload arrived 4 s ago. The C37.118 connector uses the kernel's receive time.
Got:      the message is dated when the connector reads it, so the rule opens the breaker of a healthy line.
Control:  the mapping uses the meter's own time.
"""

import signal
import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = f"""{support.COMMAND_TABLE}
CREATE TABLE meter (site integer, id integer, kw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE PROCEDURE open_breaker(p_breaker integer) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO breaker_command VALUES (0, p_breaker, true) ON CONFLICT (site, breaker) DO UPDATE SET is_open = true;
END $$;
CREATE RULE overload AS ON UPDATE TO meter WHERE NEW.kw > 1000 DO ALSO SELECT trigger_transaction(open_breaker(NEW.id));
"""


def check_arrival_time(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    cluster.connect_client().apply_definitions(SCHEMA)
    support.start_broker(case)
    time_source = "/time" if case.is_control else "arrival"
    mapping = f'{support.COMMAND_MAPPING}[[reading]]\ntopic = "meter/+"\ntable = "meter"\nconstants = {{ site = 0 }}\n'
    mapping += f'columns = {{ id = "topic:2", kw = "/kw", sampled_at = "{time_source}" }}\n'
    connector = support.start_connector(cluster, "mqtt", mapping)
    device = support.MqttClient(support.COMMAND_FILTER)

    def publish_loads(meter_id: int, loads: list[int]) -> None:
        for kw in loads:
            device.publish_message(f"meter/{meter_id}", {"kw": kw, "time": time.time()})
            time.sleep(0.2)

    publish_loads(7, [500] * 5)
    connector.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    overloaded_at = time.time()
    publish_loads(7, [1500] + [500] * 19)
    connector.process.send_signal(signal.SIGCONT)
    publish_loads(7, [500] * 10)
    if commands := device.list_commands():
        age_seconds = commands[0]["arrived_at"] - overloaded_at
        raise PromiseBroken(f"a sample of {age_seconds:.1f} s ago, with valid_for = 0.5 s, sent {commands[0]['row']}")
    publish_loads(8, [1500] * 10)
    assert wait_until(lambda: device.messages, 5), "a present overload caused no trip"


run_case(check_arrival_time)
