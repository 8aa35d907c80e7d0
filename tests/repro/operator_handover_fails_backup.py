"""A backup succeeds while every site serves, also during maintenance under load.

Trigger:  a backup is copying a large table at site 0 when site 1, which has finished that table,
          hands its leadership over. A pause of the backup for two seconds stands for a large table.
Expected: the backup succeeds: a site retains a scan's snapshot for 10 s.
Got:      "the scan's timestamp is no longer readable". The next leader retains it for only 1 s.
Control:  the same pause without a handover.
"""

import signal
import time

from harness import Case, PromiseBroken, run_case

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\n"
TABLE = "CREATE TABLE {} (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);"


def check_backup(case: Case) -> None:
    cluster = case.start_cluster(site_count=2, settings=SETTINGS)
    client = cluster.connect_client()
    client.apply_definitions(TABLE.format("history") + TABLE.format("command"))
    for first_key in range(0, 200_000, 1000):
        values = ", ".join(f"(0, {key})" for key in range(first_key, first_key + 1000))
        client.execute_sql(f"INSERT INTO history VALUES {values}")

    backup = cluster.spawn_command("backup", "backup", str(case.root / "grid.backup"))
    while not any(path.stat().st_size > 50_000 for path in case.root.glob("*.partial")):
        assert backup.poll() is None
        time.sleep(0.002)
    backup.send_signal(signal.SIGSTOP)
    if not case.is_control:
        cluster.run_command("transfer-leadership", "--site", "1").check_returncode()
    for key in range(20):
        client.execute_sql("INSERT INTO command VALUES (1, $1)", [key])
        time.sleep(0.1)
    backup.send_signal(signal.SIGCONT)
    if backup.wait(60) != 0:
        raise PromiseBroken((cluster.root / "backup.log").read_text().strip())


run_case(check_backup)
