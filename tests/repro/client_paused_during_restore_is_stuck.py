"""A client that is paused during a restore at the same addresses never works again.

Trigger: the client's process is stopped while a reply of the old leader is in flight, and continues after the restore.
Expected: it notices the lost history, and uses the restored cluster.
Got: the new leader drops all of its requests, and never reports the lost history.
Control: the client is stopped while no reply is in flight.
"""

import shutil
import signal
import subprocess
import sys
import time

from harness import Case, PromiseBroken, run_case, set_parent_death_signal

CLIENT = """
import sys, time
sys.path.insert(0, sys.argv[1])
import firmdb
client = firmdb.Client(sys.argv[2], site=0)
client.execute_sql("SELECT * FROM item")
print("ready", flush=True)
sys.stdin.readline()
end_time = time.monotonic() + 20
while time.monotonic() < end_time:
    try:
        client.execute_sql("SELECT * FROM item", timeout=1, read_only=True)
        result = "works"
        break
    except firmdb.Error as error:
        result = repr(error)
        time.sleep(0.05)
print(result, flush=True)
"""


def check_paused_client(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    with cluster.connect_client() as client:
        client.apply_definitions(
            "CREATE TABLE item (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
        )
    process = subprocess.Popen(
        [sys.executable, "-c", CLIENT, str(case.build / "python"), str(cluster.file)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        preexec_fn=set_parent_death_signal,
    )
    process.stdout.readline()
    backup = str(case.root / "backup")
    cluster.run_command("backup", backup).check_returncode()
    # The paused node stands in for a network delay.
    cluster.signal_nodes(signal.SIGSTOP, *cluster.nodes)
    time.sleep(0.08)
    process.send_signal(signal.SIGSTOP)
    time.sleep(0.02)
    if not case.is_control:
        cluster.signal_nodes(signal.SIGCONT, *cluster.nodes)
    time.sleep(0.2)
    cluster.kill_nodes(*cluster.nodes)
    shutil.rmtree(cluster.root / "data")
    cluster.start_nodes(*cluster.nodes)
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    cluster.run_command("restore", backup).check_returncode()
    process.send_signal(signal.SIGCONT)
    result = process.communicate("\n", timeout=40)[0].strip()
    if result != "works":
        raise PromiseBroken(f"20 s after it continued, the client still gets {result}")


run_case(check_paused_client)
