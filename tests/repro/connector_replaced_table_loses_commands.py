"""docs/connectors.md: every command after the cursor's creation is accepted by the broker or reported, at least once.

Trigger:  the connector is stopped for a migration, and a trip commits meanwhile. The migration drops the command table
          and creates it again, with the same columns. Then the connector starts, as the manual asks.
Expected: the trip is sent, or reported as `invalid`, `expired` or `gap`. A cursor's table name also covers such a
          table.
Got:      it is skipped without a report, a log line or a count, and the cursor moves past it.
Control:  the migration is ADD COLUMN.
"""

import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case


def check_commands(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    connector = support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)
    connector.stop_process()

    insert = "INSERT INTO breaker_command (site, breaker, is_open) VALUES (0, $1, true)"
    transaction_id = client.execute_sql(insert, [7], timeout=30).transaction_id
    client.apply_definitions(
        "ALTER TABLE breaker_command ADD COLUMN cause text"
        if case.is_control
        else "DROP TABLE breaker_command;" + support.COMMAND_TABLE
    )
    connector.start_process()
    connector.wait_until_ready()
    client.execute_sql(insert, [8], timeout=30)
    support.require_condition(
        lambda: any(command["topic"] == "breaker/8/set" for command in device.list_commands()), "later command"
    )
    time.sleep(2)
    records = device.list_commands() + device.list_reports()
    if not any(record.get("transaction") == transaction_id or record.get("reason") == "gap" for record in records):
        raise PromiseBroken(f"the trip of breaker 7 was neither sent nor reported; the log is {connector.read_log()!r}")


run_case(check_commands)
