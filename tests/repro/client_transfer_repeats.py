"""Every request is idempotent, also transfer_leadership without a target.

Trigger: 50% of the datagrams to clients are lost during `firmdb transfer-leadership`.
Expected: one handover. The old leader is a follower afterwards, so the operator can stop it.
Got: the new leader receives the request too, and hands back to the old one.
Control: no loss.
"""

import subprocess
import time

from harness import Case, PromiseBroken, run_case


def check_transfers(case: Case) -> str:
    cluster = case.start_cluster(  # The long timeout prevents elections on a busy machine.
        site_count=1, settings="[replication]\nmin_election_timeout_ms = 200\ndisk_stall_timeout_ms = 5000\n"
    )
    node_ports = ", ".join(str(cluster.get_port(node)) for node in cluster.nodes)
    for attempt in range(80):
        old_leader = cluster.find_leader(0)
        if not case.is_control:
            subprocess.run(
                ["nft", "-f", "-"],
                text=True,
                check=True,
                input=f"""
                add table inet cuts
                add chain inet cuts input {{ type filter hook input priority 0; }}
                add rule inet cuts input udp dport != {{ {node_ports} }} \\
                    numgen random mod 100 < 50 drop
            """,
            )
        result = cluster.run_command("transfer-leadership", "--site", "0")
        cluster.repair_links()
        time.sleep(0.3)
        if result.returncode == 0 and cluster.find_leader(0) == old_leader:
            raise PromiseBroken(
                f"transfer {attempt} printed {result.stdout.strip()!r}, but {old_leader} leads before and after it"
            )
    return "80 transfers"


run_case(check_transfers)
