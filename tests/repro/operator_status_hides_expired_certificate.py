"""`firmdb status` warns of a node's expiring certificate, and lists the problems.

Trigger:  the nodes' certificates expire while they run. The administrator's is valid.
Expected: status names the expired certificate, as `firmdb backup` and `firmdb sql` do.
Got:      "site 0 has no leader" and "no reply from its node", although the site commits. That
          suggests a restart, after which the nodes cannot start. Needs Debian's faketime.
Control:  the certificates expire in a day.
"""

import subprocess
import time

from harness import Case, PromiseBroken, run_case

VALID_SECONDS = 12


def check_status(case: Case) -> None:
    cluster = case.create_cluster(site_count=1, settings="preallocated_log_bytes = 4096\n")
    admin_file = cluster.root / "credentials/role-admin.pem"
    admin_certificate = admin_file.read_bytes()
    offset = "+0" if case.is_control else f"-{86400 - VALID_SECONDS}"
    subprocess.run(
        [
            "faketime",
            "-f",
            offset,
            case.build / "bin/firmdb",
            "credentials",
            "renew",
            "--valid-days",
            "1",
            "--cluster",
            cluster.file,
        ],
        check=True,
    )
    admin_file.write_bytes(admin_certificate)
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    time.sleep(VALID_SECONDS + 1)
    client.apply_definitions("CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site)")
    output = cluster.run_command("status").stdout
    if "certificate" not in output:
        raise PromiseBroken(f"the site commits, and status says:\n{output}")


run_case(check_status)
