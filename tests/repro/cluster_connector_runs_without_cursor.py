"""docs/connectors.md: every command after the cursor's creation is accepted by the broker or reported.

It needs Debian's mosquitto and mosquitto-clients.

Trigger:  an administrator drops the cursor of a running connector, for example while cleaning up unused ones. The
          connector continues to send. At some later restart, a command commits while it is down.
Expected: the connector creates its cursor again at its position, or exits at once.
Got:      it only logs acknowledgement errors. Its restart creates the cursor at the end of the stream, so the command
          is neither sent nor reported.
Control:  the cursor is not dropped.
"""

import shutil
import subprocess
import time

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, set_parent_death_signal, wait_until

SCHEMA = "CREATE TABLE command (site int, breaker int, PRIMARY KEY (site, breaker)) WITH (site_column = site)"
MAPPING = """cursor = "bay"
[broker]
host = "127.0.0.1"
[[command]]
table = "command"
topic = "breaker/{breaker}/set"
"""
INSERT = "INSERT INTO command VALUES (0, $1)"


def check_commands(case: Case) -> str:
    cluster = ShardedCluster(case, [1], [1])
    cluster.start_all()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    (cluster.root / "mqtt.toml").write_text(MAPPING)
    (cluster.root / "broker.conf").write_text("user root\nlistener 1883 127.0.0.1\nallow_anonymous true\n")
    for log_name, command in (
        ("broker", [shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-c", cluster.root / "broker.conf"]),
        ("device", ["mosquitto_sub", "-h", "127.0.0.1", "-v", "-t", "#"]),
    ):
        with open(cluster.root / f"{log_name}.log", "wb") as output:
            process = subprocess.Popen(command, stdout=output, stderr=output, preexec_fn=set_parent_death_signal)
        cluster.children.append(process)
        time.sleep(1.5)

    def start_connector(log_name: str) -> subprocess.Popen[bytes]:
        process = cluster.spawn_command(log_name, "connect", "mqtt", cluster.root / "mqtt.toml")
        assert wait_until(lambda: all(text in cluster.read_log(log_name) for text in ("following", "connected")), 20)
        return process

    def send_command(breaker: int) -> None:
        client.execute_sql(INSERT, [breaker])
        assert wait_until(lambda: f'"breaker":{breaker}' in cluster.read_log("device"), 10) or connector.poll()

    connector = start_connector("first")
    if not case.is_control:
        client.drop_cursor("bay", 0)
    send_command(1)
    time.sleep(3)
    if connector.poll():
        return f"the connector has exited: {cluster.read_log('first')}"
    connector.terminate()
    connector.wait(20)
    client.execute_sql(INSERT, [2], timeout=30)
    connector = start_connector("second")
    send_command(3)
    if '"breaker":2' not in (messages := cluster.read_log("device")) and '"gap"' not in messages:
        raise PromiseBroken("the commands 1 and 3 were sent, and command 2 was neither sent nor reported")
    return "command 2 was sent or reported"


run_case(check_commands)
