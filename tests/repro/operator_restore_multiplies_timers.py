"""A restored cluster must handle its timer rules as fast as the cluster of the backup.

Trigger:  each of 12 sites has 1,000 daily timer rules of its own, and one of site 0's has a period of 250 ms. A backup
          is restored.
Expected: site 0's thread needs about the same CPU time as before.
Got:      each timer event takes about 20 ms longer, for good: the restore has logged an episode of all 12,000 rules at
          every site.
Control:  the source cluster is restarted instead.
"""

import time
from pathlib import Path

from harness import Case, Cluster, PromiseBroken, run_case

OPTIONS = {
    "site_count": 12,
    "replica_count": 1,
    "settings": "prefault_heap_bytes = 4096\npreallocated_log_bytes = 4096\n",
}
EVENT_COUNT = 20


def measure_event_milliseconds(cluster: Cluster) -> float:
    """Includes the heartbeats of one period."""

    def read_cpu_milliseconds() -> float:
        return (
            int(Path("/proc/{0}/task/{0}/schedstat".format(cluster.processes[0, 0].pid)).read_text().split()[0]) / 1e6
        )

    time.sleep(5)
    start_milliseconds = read_cpu_milliseconds()
    time.sleep(EVENT_COUNT * 0.25)
    return (read_cpu_milliseconds() - start_milliseconds) / EVENT_COUNT


def check_timers(case: Case) -> str:
    cluster = case.start_cluster(**OPTIONS)
    with cluster.connect_client(request_timeout=60) as client:
        client.apply_definitions("CREATE PROCEDURE check_bay(bay int) LANGUAGE plpgsql AS $$ BEGIN END $$")
        for site in range(12):
            client.apply_definitions(
                "".join(
                    f"CREATE RULE timer_{site}_{bay} AS ON UPDATE TO firmdb_timer WHERE NEW.site = {site} DO ALSO "
                    f"SELECT trigger_transaction(check_bay({bay}), "
                    f"repeat => '{'250ms' if site == bay == 0 else '1 day'}');"
                    for bay in range(1000)
                )
            )
    before = measure_event_milliseconds(cluster)
    backup_file = str(case.root / "grid.backup")
    cluster.run_command("backup", backup_file).check_returncode()
    cluster.close()
    if case.is_control:
        cluster.start_nodes(*cluster.nodes)
        assert cluster.wait_until_healthy()
    else:
        cluster = case.start_cluster(**OPTIONS)
        cluster.run_command("restore", backup_file).check_returncode()
    after = measure_event_milliseconds(cluster)
    summary = f"CPU time in each period: {before:.1f} ms before, {after:.1f} ms afterwards"
    if after > before + 10:
        raise PromiseBroken(summary)
    return summary


run_case(check_timers)
