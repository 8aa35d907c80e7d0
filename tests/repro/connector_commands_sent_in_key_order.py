"""docs/connectors.md: each insert or update is published "in order".

Trigger:  a break-before-make transfer. One procedure opens breaker 9, and then closes breaker 2.
Expected: the broker gets "open 9" before "close 2", and `sequence` has that order too.
Got:      "close 2" is first, which connects both sources. A transaction's commands are sorted by their keys.
Control:  the breaker that opens has the lower key.
"""

from checkers import connector_support as support
from harness import Case, expect_equal, run_case

PROCEDURE = """
CREATE PROCEDURE transfer_load(old_source integer, new_source integer) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker_command SET is_open = true WHERE site = 0 AND breaker = old_source;
    UPDATE breaker_command SET is_open = false WHERE site = 0 AND breaker = new_source;
END $$;
"""


def check_command_order(case: Case) -> None:
    old_source, new_source = (2, 9) if case.is_control else (9, 2)
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE + PROCEDURE)
    client.execute_sql("INSERT INTO breaker_command VALUES (0, $1, false), (0, $2, true)", [old_source, new_source])
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER)
    support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)

    client.call_procedure("transfer_load", [old_source, new_source], timeout=20)
    support.require_condition(lambda: len(device.messages) == 2, "pair of commands")
    expect_equal(
        "(breaker, is_open) in the order of arrival",
        [(command["row"]["breaker"], command["row"]["is_open"]) for command in device.list_commands()],
        [(old_source, True), (new_source, False)],
    )


run_case(check_command_order)
