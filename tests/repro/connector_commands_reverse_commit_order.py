"""docs/connectors.md: each insert or update at `--site` is published in order, and `sequence` orders the commands.

Trigger:  plain use. A procedure sets a breaker's row, and inserts a command into an append-only table. An operator at
          site 0 closes a breaker of site 1 while a trip of criticality 15 at site 1 opens it.
          With the argument `loss`, the trip starts after the operator's commit was acknowledged, and the links between
          the sites lose 5% of their datagrams.
Expected: a breaker's commands have the serial order, so its last command agrees with its row.
Got:      the trip is serialized last and the row says open, but the device gets "open" and then "close", which has the
          higher `sequence`. The stream orders only the changes of one row.
Control:  each trip starts 30 ms after the operator's commit, without loss.
"""

import concurrent.futures
import random
import time

from checkers import connector_support as support
from checkers import links
from harness import Case, PromiseBroken, run_case

BREAKER_COUNT = 200
SCHEMA = """
CREATE TABLE breaker (site int, id int, is_open boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE breaker_command (site int, id int, breaker int, is_open boolean, PRIMARY KEY (site, id))
WITH (site_column = site);
CREATE PROCEDURE operate_breaker(p_id int, p_breaker int, p_is_open boolean) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_open = p_is_open WHERE site = 1 AND id = p_breaker;
    INSERT INTO breaker_command VALUES (1, p_id, p_breaker, p_is_open);
END $$;
"""
LOSS_RULE = "add rule inet cuts input udp sport 7400-7402 udp dport 7400-7402 numgen random mod 100 < 5 drop"


def check_command_order(case: Case) -> None:
    has_loss = "loss" in case.arguments and not case.is_control
    cluster = case.start_cluster(site_count=3, replica_count=1)
    operator, protection = cluster.connect_client(0), cluster.connect_client(1)
    operator.apply_definitions(SCHEMA)
    rows = ", ".join(f"(1, {breaker}, NULL)" for breaker in range(BREAKER_COUNT))
    protection.execute_sql(f"INSERT INTO breaker VALUES {rows}")
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING, "--site", "1")
    if has_loss:
        links.apply_filter(LOSS_RULE)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        for breaker in range(BREAKER_COUNT):
            closing = pool.submit(operator.call_procedure, "operate_breaker", [2 * breaker, breaker, False])
            if case.is_control or has_loss:
                closing.result()
            if not has_loss:
                time.sleep(0.03 if case.is_control else random.uniform(0, 0.002))
            protection.call_procedure("operate_breaker", [2 * breaker + 1, breaker, True], criticality=15)
            closing.result()

    support.require_condition(lambda: len(device.messages) >= 2 * BREAKER_COUNT, "delivery or report of every command")
    assert all(report["reason"] == "superseded" for report in device.list_reports())
    commands = sorted(device.list_commands(), key=lambda command: int(command["sequence"]))
    positions = {command["row"]["breaker"]: command["row"]["is_open"] for command in commands}
    stored_rows = protection.execute_sql("SELECT id, is_open FROM breaker WHERE site = 1").rows
    mismatches = [(breaker, is_open) for breaker, is_open in stored_rows if positions[breaker] != is_open]
    if mismatches:
        raise PromiseBroken(
            f"the last command of {len(mismatches)} of {BREAKER_COUNT} breakers contradicts the committed row; "
            f"{sum(is_open for _, is_open in mismatches)} of them were closed after a trip that is serialized later"
        )


run_case(check_command_order)
