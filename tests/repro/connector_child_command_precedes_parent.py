"""docs/rules.md: a sequential child starts when its parent has committed. docs/connectors.md: commands are in order.

Trigger:  break before make. A procedure at site 0 opens a breaker of site 1, and its sequential child at site 1
          closes another one. The link from site 0 to site 1 loses 20% of its datagrams.
Expected: each "open" is published before its child's "close".
Got:      some "close" commands come first, with the lower `sequence`, which parallels the two sources. The child
          commits at site 1 before its parent's write is applied there.
Control:  the link loses nothing.
"""

import time

from checkers import connector_support as support
from checkers import links
from harness import Case, PromiseBroken, run_case

TRANSFER_COUNT = 600
SCHEMA = f"""{support.COMMAND_TABLE}
CREATE PROCEDURE close_breaker(p_breaker int) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO breaker_command VALUES (1, p_breaker, false);
END $$;
CREATE PROCEDURE transfer_load(p_breaker int) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO breaker_command VALUES (1, p_breaker, true);
    PERFORM trigger_transaction(close_breaker(p_breaker + 1), coupling => 'sequential', site => 1);
END $$;
"""
LOSS_RULE = "add rule inet cuts input udp sport 7400 udp dport 7401 numgen random mod 100 < 20 drop"


def check_command_order(case: Case) -> None:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER)
    support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING, "--site", "1")
    if not case.is_control:
        links.apply_filter(LOSS_RULE)

    opened_breakers = range(0, 2 * TRANSFER_COUNT, 2)
    for breaker in opened_breakers:
        client.call_procedure("transfer_load", [breaker])
        time.sleep(0.004)
    support.require_condition(lambda: len(device.messages) >= 2 * TRANSFER_COUNT, "delivery of every command")

    commands = {command["row"]["breaker"]: command for command in device.list_commands()}
    leads_seconds = [
        commands[breaker]["arrived_at"] - commands[breaker + 1]["arrived_at"]
        for breaker in opened_breakers
        if int(commands[breaker + 1]["sequence"]) < int(commands[breaker]["sequence"])
    ]
    if leads_seconds:
        raise PromiseBroken(
            f"in {len(leads_seconds)} of {TRANSFER_COUNT} transfers, the child's close preceded its parent's open, "
            f"by up to {max(leads_seconds) * 1000:.0f} ms"
        )


run_case(check_command_order)
