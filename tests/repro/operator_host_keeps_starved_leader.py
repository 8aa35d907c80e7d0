"""Under `firmdb node --host`, a leader on a busy machine does not hand over to a follower on an idle machine.

Promised: a leader that is repeatedly stalled hands over to a follower without that problem, and `firmdb status` warns.
Trigger: three machines of two CPUs each run one replica of each of two sites. Other programs occupy the leaders'
machine.
Expected: both leaders hand over with the cause `cpu_starved`, as in the control with `pin_leaders = false`.
Got: no handover and no warning; a leader stays, or is lost in an election. The supervisor passes `--shared-cpus`,
which assumes that the successor waits for the same CPUs.
"""

import os
import re
import subprocess
import sys
import time
from collections import Counter

from harness import Case, PromiseBroken, run_case, set_parent_death_signal

SITE_COUNT = 2
CALL_SECONDS = 10


def check_handover(case: Case) -> str:
    busy_process_count = int(case.arguments[0]) if case.arguments else 12
    cluster = case.create_cluster(site_count=SITE_COUNT, settings="[replication]\nmin_election_timeout_ms = 30\n")
    text = cluster.file.read_text()
    for node in cluster.nodes:
        text = text.replace(f"127.0.0.1:{cluster.get_port(node)}", f"127.0.0.{node[1] + 1}:{cluster.get_port(node)}")
    cluster.file.write_text(text if case.is_control else text.replace("pin_leaders = false\n", ""))
    # This needs more CPUs than one job of run_all.py has.
    os.sched_setaffinity(0, range(os.cpu_count() or 1))
    all_cpus = sorted(os.sched_getaffinity(0))
    host_cpus = [all_cpus[-2 * host - 2 :][:2] for host in range(3)]
    for host, cpus in enumerate(host_cpus):
        os.sched_setaffinity(0, cpus)
        cluster.spawn_command(f"host{host}", "node", "--host", f"127.0.0.{host + 1}")
    os.sched_setaffinity(0, all_cpus[:-6])
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE feeder (site int PRIMARY KEY, load_kw bigint) WITH (site_column = site)")
    client.execute_sql("INSERT INTO feeder VALUES (0, 0), (1, 0)")
    log_file = cluster.root / "host0.log"
    log_offset = len(log_file.read_text())
    for site in range(SITE_COUNT):
        cluster.run_command("transfer-leadership", "--site", str(site), "--to", "0").check_returncode()
    for _ in range(busy_process_count):
        process = subprocess.Popen(  # The kernel shares a CPU among sessions, and each node has its own.
            [sys.executable, "-c", "while True: pass"], preexec_fn=set_parent_death_signal, start_new_session=True
        )
        os.sched_setaffinity(process.pid, host_cpus[0])
        cluster.children.append(process)
    time.sleep(6)  # Exceeds min_handover_interval.
    results: Counter[str] = Counter()
    latencies = []
    end_time = time.monotonic() + CALL_SECONDS
    while (call_time := time.monotonic()) < end_time:
        try:
            client.execute_sql(
                "UPDATE feeder SET load_kw = load_kw + 1 WHERE site IN (0, 1)", timeout=0.08, criticality=15
            )
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[error.reason] += 1
        latencies.append(time.monotonic() - call_time)
        time.sleep(0.005)
    causes = re.findall(r'"leadership_lost".*?"cause":"(\w+)"', log_file.read_text()[log_offset:])
    leaders = [cluster.find_leader(site) for site in range(SITE_COUNT)]
    status = cluster.run_command("status")
    latencies.sort()
    summary = (
        f"leaders {leaders}, causes {causes}, status exits with {status.returncode}, calls {dict(results)}, "
        f"median {latencies[len(latencies) // 2] * 1000:.1f} ms, "
        f"p99 {latencies[len(latencies) * 99 // 100] * 1000:.1f} ms"
    )
    if "cpu_starved" not in causes and "descheduled" not in log_file.read_text()[log_offset:]:
        raise PromiseBroken("no handover and no warning: " + summary)
    return summary


run_case(check_handover)
