"""docs/operations.md, Backup and restore: only transactions must wait for a restore. A committed command is delivered.

Trigger:  a feed and the MQTT connector run, as their supervisors would have it, while a backup is restored. A line is
          overloaded, so its rule commits a command as soon as the restore has created the rule.
Expected: the device gets the command.
Got:      the command's row exists, and its episode is satisfied, but the device gets nothing: the connector can create
          its cursor only after the restore, and that cursor starts behind the command.
Control:  the overload begins once the connector is ready.
"""

import contextlib
import threading
import time
from datetime import UTC, datetime

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = f"""{support.COMMAND_TABLE}
CREATE TABLE flow (site int, line int, mw float8, at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = at, valid_for = '10s');
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO breaker_command VALUES (0, 1, true); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(trip());
"""


def check_restore(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER)
    reports = support.MqttClient(support.REPORT_TOPIC)
    backup_file = str(case.root / "grid.backup")
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
    cluster.run_command("backup", backup_file).check_returncode()
    cluster.close()

    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()

    def publish_overload() -> None:
        while True:
            with contextlib.suppress(case.firmdb.Error):
                client.publish_readings("flow", [(0, 1, 1500.0, datetime.now(UTC))])
            time.sleep(0.005)

    feed = threading.Thread(target=publish_overload, daemon=True)
    if not case.is_control:
        feed.start()
    connector = support.Connector(cluster, "mqtt", support.COMMAND_MAPPING)
    restore = cluster.spawn_command("restore", "restore", backup_file)
    while restore.poll() is None or connector.process is None or connector.process.poll() is not None:
        if connector.process is None or connector.process.poll() is not None:
            connector.start_process()
        time.sleep(0.02)
    connector.wait_until_ready()
    if case.is_control:
        feed.start()
    support.require_condition(lambda: client.execute_sql("SELECT * FROM breaker_command").rows, "the committed command")
    if not wait_until(device.list_commands, 5):
        raise PromiseBroken(f"the command was not sent; the reports are {reports.list_reports()}")


run_case(check_restore)
