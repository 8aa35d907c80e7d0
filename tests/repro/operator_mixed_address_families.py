"""A replica moves to any address that the cluster file accepts.

Trigger:  a replica of an IPv4 cluster moves to an IPv6 address.
Expected: it rejoins, or the file is rejected.
Got:      the nodes accept the file and drop the old replica, but no IPv4 socket reaches the new
          one, which stays `recovering`.
Control:  it moves to another IPv4 address.
"""

from harness import Case, PromiseBroken, run_case


def check_replica(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, settings="preallocated_log_bytes = 4096\n")
    cluster.kill_nodes((0, 2))
    address = "127.0.0.2:7402" if case.is_control else "[::1]:7402"
    cluster.file.write_text(cluster.file.read_text().replace("127.0.0.1:7402", address))
    cluster.start_nodes((0, 2))
    if not cluster.wait_until_healthy(10) and "config_rejected" not in cluster.read_log((0, 0)):
        raise PromiseBroken(f"the file is accepted, and the roles are {cluster.get_roles()}")


run_case(check_replica)
