"""`firmdb node --host` restarts a node that exits.

Trigger:  the reader of its standard error, such as a log shipper or a terminal, has ended. The nodes
          tolerate that. Later, one node is killed.
Expected: that node is restarted.
Got:      the supervisor aborts while printing its message, and the kernel kills all of its nodes.
Control:  the reader stays.
"""

import os
import re
import signal
import subprocess
import time

from harness import Case, PromiseBroken, run_case, set_parent_death_signal


def check_supervision(case: Case) -> str:
    cluster = case.create_cluster(site_count=1)
    supervisor = subprocess.Popen(
        [case.build / "bin/firmdb", "node", "--host", "127.0.0.1", "--cluster", cluster.file],
        stderr=subprocess.PIPE,
        preexec_fn=set_parent_death_signal,
    )
    cluster.children.append(supervisor)
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    pid = int(re.findall(rb'"pid":(\d+)', supervisor.stderr.read1())[0])
    if not case.is_control:
        supervisor.stderr.close()
    os.kill(pid, signal.SIGKILL)
    time.sleep(2)
    if not cluster.wait_until_healthy(10):
        raise PromiseBroken(
            f"the supervisor's exit status is {supervisor.poll()}, and the roles are {cluster.get_roles()}"
        )
    return "the node was restarted"


run_case(check_supervision)
