"""docs/connectors.md: every command after the cursor's creation is accepted by the broker or reported, at least once.

Trigger:  the connector runs with its own role. A migration creates the command table again, and the GRANT follows in a
          second script. A trip commits between the two. With the argument `revoke`, the first script is a REVOKE.
Expected: the trip is sent or reported, or a gap is. At its start, the connector treats a missing privilege as an error.
Got:      the trip is skipped without a report, a log line or a count, and the cursor moves past it.
Control:  the GRANT is in the first script.
"""

import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, wait_until

GRANT = "GRANT SELECT ON breaker_command TO relay;"
REVOKE = "REVOKE SELECT ON breaker_command FROM relay;"
INSERT = "INSERT INTO breaker_command VALUES (0, $1, true)"


def check_commands(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(f"{support.COMMAND_TABLE} CREATE ROLE relay; {GRANT}")
    cluster.run_command("credentials", "issue", "--role", "relay").check_returncode()
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER, support.REPORT_TOPIC)
    connector = support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING, "--role", "relay")

    migration = REVOKE if "revoke" in case.arguments else "DROP TABLE breaker_command;" + support.COMMAND_TABLE
    client.apply_definitions(migration + (GRANT if case.is_control else ""))
    transaction_id = client.execute_sql(INSERT, [7], timeout=30).transaction_id
    time.sleep(1)
    client.apply_definitions(GRANT)
    if wait_until(lambda: connector.process.poll() is not None, 1):
        connector.start_process()
    client.execute_sql(INSERT, [8], timeout=30)
    support.require_condition(
        lambda: any(command["topic"] == "breaker/8/set" for command in device.list_commands()), "later command"
    )
    time.sleep(1)
    records = device.list_commands() + device.list_reports()
    if not any(record.get("transaction") == transaction_id or record.get("reason") == "gap" for record in records):
        raise PromiseBroken(f"the trip of breaker 7 was neither sent nor reported; the log is {connector.read_log()!r}")


run_case(check_commands)
