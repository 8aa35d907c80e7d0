"""docs/operations.md: a restore repeats no action. docs/connectors.md: no command is published after its deadline.

Trigger:  a cluster is replaced by a restore of its backup. Its connector exits, and a supervisor starts it every 100
          ms, so it connects before the restore has ended. The manual says to connect no client until then.
Expected: no device gets a command, because nobody has issued one.
Got:      each row of the command table is published with a new deadline. Breakers that were closed after the backup
          open.
Control:  the supervisor is stopped during the restore.
"""

import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

SCHEMA = f"""CREATE TABLE asset (site integer, id integer, label text, PRIMARY KEY (site, id))
WITH (site_column = site);
{support.COMMAND_TABLE}"""
ASSET_COUNT = 400_000
BATCH_SIZE = 2_000


def check_restore(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER)
    backup_file = str(case.root / "grid.backup")
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        for first_id in range(0, ASSET_COUNT, BATCH_SIZE):
            rows = ", ".join(f"(0, {asset_id}, 'asset')" for asset_id in range(first_id, first_id + BATCH_SIZE))
            client.execute_sql(f"INSERT INTO asset VALUES {rows}", timeout=30)
        support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)
        client.execute_sql("INSERT INTO breaker_command VALUES (0, 1, true), (0, 2, true), (0, 3, true)")
        cluster.run_command("backup", backup_file).check_returncode()
        client.execute_sql("UPDATE breaker_command SET is_open = false WHERE site = 0")
    support.require_condition(lambda: len(device.messages) >= 6, "six commands")
    cluster.close()
    device.messages.clear()

    cluster = case.start_cluster(site_count=1, replica_count=1)
    connector = support.Connector(cluster, "mqtt", support.COMMAND_MAPPING)
    restore = cluster.spawn_command("restore", "restore", backup_file)
    while restore.poll() is None or connector.process is None or connector.process.poll() is not None:
        is_supervised = not case.is_control or restore.poll() is not None
        if is_supervised and (connector.process is None or connector.process.poll() is not None):
            connector.start_process()
        time.sleep(0.1)
    assert restore.returncode == 0
    connector.wait_until_ready()
    cluster.connect_client().execute_sql("INSERT INTO breaker_command VALUES (0, 9, true)", timeout=20)
    support.require_condition(
        lambda: any(command["row"]["breaker"] == 9 for command in device.list_commands()), "new command"
    )
    if old_commands := [command for command in device.list_commands() if command["row"]["breaker"] != 9]:
        raise PromiseBroken(f"{len(old_commands)} restored rows were sent as commands, such as {old_commands[0]}")


run_case(check_restore)
