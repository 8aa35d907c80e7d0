"""docs/connectors.md: the only requirement on the broker is MQTT 5.

Trigger:  the broker requires a client identifier, as MQTT 5 allows: mosquitto has `allow_zero_length_clientid false`.
Expected: the connector connects, and sends a command.
Got:      it always sends an empty identifier, and the mapping file has no key for one. It never connects.
Control:  the broker has its default.
"""

import subprocess
import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case, set_parent_death_signal, wait_until


def check_connection(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.COMMAND_TABLE)
    support.start_broker(case, settings="" if case.is_control else "allow_zero_length_clientid false\n")
    device = subprocess.Popen(
        ["mosquitto_sub", "-h", "127.0.0.1", "-i", "breaker7", "-t", support.COMMAND_FILTER, "-C", "1"],
        stdout=subprocess.DEVNULL,
        preexec_fn=set_parent_death_signal,
    )
    connector = support.Connector(cluster, "mqtt", support.COMMAND_MAPPING)
    connector.start_process()
    support.require_condition(lambda: "following the site's changes" in connector.read_log(), "cursor")
    time.sleep(1)
    assert device.poll() is None

    client.execute_sql("INSERT INTO breaker_command VALUES (0, 7, true)", timeout=20)
    if not wait_until(lambda: device.poll() == 0, 8):
        raise PromiseBroken(f"the command was not sent; the log is {connector.read_log()!r}")


run_case(check_connection)
