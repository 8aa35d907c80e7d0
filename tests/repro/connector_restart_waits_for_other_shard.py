"""docs/shards.md: an unsplit table stays on the first shard, and a stream delivers while another shard is down.

Trigger:  the second shard of a site is down. The connector sends the first shard's commands, and is then restarted.
Expected: it sends them again.
Got:      it sends and reports nothing until the other shard is back, so every trip expires. The manual says that a new
          subscription waits for all shards.
Control:  the connector is not restarted.
"""

import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, wait_until

CLUSTER_FILE = 'name = "repro"\n[[sites]]\nshards = [[":7400"], [":7401"]]\n[process]\npin_leaders = false\n'
INSERT = "INSERT INTO breaker_command VALUES (0, $1, true)"


def check_commands(case: Case) -> None:
    cluster = case.create_cluster(site_count=1, replica_count=1)
    cluster.file.write_text(CLUSTER_FILE)
    cluster.run_command("credentials", "init")
    nodes = [cluster.spawn_command(name, "node", "--node", name) for name in ("0.0", "0-1.0")]
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case)
    device = support.MqttClient(support.COMMAND_FILTER)
    connector = support.start_connector(cluster, "mqtt", support.COMMAND_MAPPING)

    nodes[1].kill()
    time.sleep(1)
    client.execute_sql(INSERT, [1], timeout=10, home_shard=0)
    support.require_condition(lambda: device.messages, "command without the second shard")
    if not case.is_control:
        connector.stop_process()
        connector.start_process()
    time.sleep(2)
    client.execute_sql(INSERT, [2], timeout=10, home_shard=0)
    if not wait_until(lambda: any(command["topic"] == "breaker/2/set" for command in device.list_commands()), 11):
        raise PromiseBroken(f"the committed trip was not sent within 10 s; the log is {connector.read_log()!r}")


run_case(check_commands)
