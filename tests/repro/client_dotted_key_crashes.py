"""An invalid cluster file is an error, and a running client keeps its addresses.

Trigger: the cluster file gains a key with 200,000 dots (400 kB) while a Python client runs.
Expected: the client and the node keep working, and `firmdb status` reports an invalid file.
Got: both die of SIGSEGV, and so does every running node, which reloads the file.
Control: a key with 20 dots.
"""

import subprocess
import sys

from harness import Case, PromiseBroken, run_case

CLIENT_PROGRAM = """
import sys, time
sys.path.insert(0, sys.argv[1])
import firmdb
client = firmdb.Client(sys.argv[2])
with open(sys.argv[2], "a") as file:
    file.write("a." * int(sys.argv[3]) + "a = 1\\n")
time.sleep(3)
client.execute_sql("SELECT 1")
"""


def check_dotted_key(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    dot_count = 20 if case.is_control else 200_000
    command = [sys.executable, "-c", CLIENT_PROGRAM, str(case.build / "python"), str(cluster.file), str(dot_count)]
    exit_codes = {
        "client": subprocess.run(command, timeout=60, check=False).returncode,
        "status": cluster.run_command("status").returncode,
    }
    if any(code < 0 for code in exit_codes.values()) or exit_codes["client"] != 0:
        raise PromiseBroken(f"exit codes {exit_codes}; exited nodes {cluster.get_exited_nodes()}")


run_case(check_dotted_key)
