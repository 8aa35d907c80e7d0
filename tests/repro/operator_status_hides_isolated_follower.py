"""`firmdb status` exits with 0 only if healthy, and a `follower` can take over at once.

Needs idle CPUs: a `cpu_starved` handover can end the outage by chance.
Trigger:  the followers of site 0 reach their own site and clients, but no other site, as after a replacement
          of machines that the other sites' firewalls do not know. Status is checked, and the leader restarted.
Expected: status lists a problem beforehand, or the site commits with other sites after the restart.
Got:      status says "healthy". After the planned restart, site 0 commits nothing with another site for as
          long as the test waits (15 s), although the restarted replica has all its links.
Control:  no link is cut.
"""

import signal
import time

from harness import Case, PromiseBroken, run_case, wait_until


def check_status(case: Case) -> str:
    # The long timeout prevents a chance election, which could end the outage.
    cluster = case.start_cluster(settings="[replication]\nmin_election_timeout_ms = 100\n")
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE breaker (site int PRIMARY KEY, trip_count int) WITH (site_column = site)")
    client.execute_sql("INSERT INTO breaker VALUES (0, 0), (1, 0), (2, 0)", timeout=5)
    leader, *followers = cluster.get_site_nodes(0)
    if not case.is_control:
        cluster.cut_links(followers, cluster.get_site_nodes(1) + cluster.get_site_nodes(2))
    time.sleep(5)

    def is_reported_healthy() -> bool:
        cluster.run_command("transfer-leadership", "--site", "0", "--to", "0")
        return cluster.run_command("status").returncode == 0

    if not wait_until(is_reported_healthy, 20):
        return f"status lists a problem:\n{cluster.run_command('status').stdout}"
    cluster.kill_nodes(leader, signal_number=signal.SIGTERM)
    cluster.start_nodes(leader)
    cluster.wait_until_healthy()
    statement = ("sql", "-c", "UPDATE breaker SET trip_count = trip_count + 1 WHERE site IN (0, 1)")
    if not wait_until(lambda: cluster.run_command(*statement).returncode == 0, 15):
        raise PromiseBroken(
            f"status was healthy, but after the restart: {cluster.run_command(*statement).stderr.strip()}"
        )
    return "the site commits with another site"


run_case(check_status)
