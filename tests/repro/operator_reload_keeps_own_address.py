"""A reloaded address is applied, or the node says that it needs a restart.

Trigger:  the ports of a running site change in the cluster file.
Expected: the nodes listen on the new ports, or log `restart_required` or `config_rejected`.
Got:      each calls its peers at the new ports, keeps listening on its old one, and logs
          `config_reloaded` with `"restart_required":false`. The site is down until a restart.
Control:  the addresses change from 127.0.0.1 to a name for it.
"""

import time

from harness import Case, PromiseBroken, run_case


def check_reload(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, settings="preallocated_log_bytes = 4096\n")
    replacement = "localhost:74" if case.is_control else "127.0.0.1:75"
    cluster.file.write_text(cluster.file.read_text().replace("127.0.0.1:74", replacement))
    time.sleep(2)
    log = cluster.read_log((0, 0))
    is_reported = '"restart_required":true' in log or "config_rejected" in log
    if not is_reported and not cluster.wait_until_healthy(10):
        raise PromiseBroken(f"no node asked for a restart; the roles are {cluster.get_roles()}")


run_case(check_reload)
