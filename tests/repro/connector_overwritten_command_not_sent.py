"""docs/connectors.md: "Each insert or update" is published, and every command is accepted by the broker or reported.

Trigger:  a procedure inserts a trip and deletes its row again, as the outbox pattern does to keep the table empty.
Expected: the trip is sent or reported.
Got:      nothing is sent, reported or counted. Only a transaction's last write of a row counts, so an open that is
          followed by a close is lost too.
Control:  a second transaction deletes the row.
"""

import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

DELETE = "DELETE FROM breaker_command WHERE site = 0 AND breaker = 7"


def check_commands(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        f"""{support.COMMAND_TABLE}
        CREATE PROCEDURE send_trip() LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO breaker_command VALUES (0, 7, true); {"" if case.is_control else DELETE + ";"}
        END $$;"""
    )
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)

    transaction_id = client.call_procedure("send_trip", timeout=20).transaction_id
    client.execute_sql(DELETE)
    client.execute_sql("INSERT INTO breaker_command VALUES (0, 8, true)", timeout=20)
    support.require_condition(
        lambda: any(command["topic"] == "breaker/8/set" for command in device.list_commands()), "later command"
    )
    time.sleep(1)
    if not any(record["transaction"] == transaction_id for record in device.list_commands() + device.list_reports()):
        raise PromiseBroken("the committed trip of breaker 7 was neither sent nor reported")


run_case(check_commands)
