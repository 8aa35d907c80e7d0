"""docs/connectors.md: `host` is the broker's name, and every command is sent if the broker is available.

Trigger:  the name has an IPv6 and an IPv4 address, as `localhost` has in Debian, and the broker listens on IPv4 only.
Expected: the connector tries each address, as mosquitto_pub does, and sends the command.
Got:      it tries the first address forever. No reading arrives, and each command expires.
Control:  the name has only the IPv4 address.
"""

import subprocess

from checkers import connector_support as support
from harness import Case, PromiseBroken, replace_system_file, run_case, wait_until


def check_connection(case: Case) -> None:
    hosts_file = case.root / "hosts"
    hosts_file.write_text("127.0.0.1 localhost\n" + ("" if case.is_control else "::1 localhost\n"))
    replace_system_file("/etc/hosts", hosts_file)
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case)
    subprocess.run(["mosquitto_pub", "-h", "localhost", "-t", "probe", "-n"], check=True)
    device = support.MqttClient(support.COMMAND_FILTER)
    connector = support.Connector(cluster, "mqtt", support.COMMAND_MAPPING.replace("127.0.0.1", "localhost"))
    connector.start_process()
    support.require_condition(lambda: "following the site's changes" in connector.read_log(), "cursor")

    client.execute_sql("INSERT INTO breaker_command VALUES (0, 7, true)", timeout=10)
    if not wait_until(lambda: device.messages, 12):
        raise PromiseBroken(f"the command was not sent; the log is {connector.read_log()!r}")


run_case(check_connection)
