"""docs/connectors.md: a device must "ignore a `sequence` that is not above its last one".

Trigger:  site 2 is lost and recovered from a backup, and its connector is started again. This is repeated up to 8
          times, because the new numbers are random.
Expected: a device that follows the manual executes the trips after the recovery.
Got:      after half of the recoveries the numbers are lower, so the device ignores every trip from then on. The
          connector counts them as sent, and no field of a command tells the device that the numbers are new.
Control:  the site restarts on its own files.
"""

import shutil

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

NODE = (2, 0)
RECOVERY_COUNT = 8
TRIP = "INSERT INTO breaker_command VALUES (2, 7, true) ON CONFLICT (site, breaker) DO UPDATE SET is_open = true"


def check_sequence(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    cluster.connect_client(2).apply_definitions(support.COMMAND_TABLE)
    backup_file = str(case.root / "grid.backup")
    cluster.run_command("backup", backup_file).check_returncode()
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER)
    last_sequence = 0
    for index in range(RECOVERY_COUNT + 1):
        connector = support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING, "--site", "2")
        with cluster.connect_client(2) as client:
            client.execute_sql(TRIP, timeout=20)
        support.require_condition(lambda: device.messages, "command")
        connector.stop_process()
        command = device.list_commands()[-1]
        device.messages.clear()
        if int(command["sequence"]) <= last_sequence:
            raise PromiseBroken(f"after recovery {index}, the device is at {last_sequence} and ignores {command}")
        last_sequence = int(command["sequence"])

        cluster.kill_nodes(NODE)
        if not case.is_control:
            shutil.rmtree(cluster.get_data_directory(NODE))
        cluster.start_nodes(NODE)
        if not case.is_control:
            result = cluster.run_command("site", "recover", "2", "--from", "backup", backup_file, "--accept-loss")
            result.check_returncode()
        assert cluster.wait_until_healthy()


run_case(check_sequence)
