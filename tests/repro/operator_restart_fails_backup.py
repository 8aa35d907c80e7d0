"""A backup fails if a replica that has restarted from a newer checkpoint becomes the leader, as in a rolling restart.

Trigger:  while a backup is copying a large table at site 0, site 1 writes a checkpoint, one of its followers restarts,
          and that follower takes over. A pause of the backup for under 8 s stands for a large table.
Expected: the backup succeeds: it "continues through a change of leader", and a site retains its snapshot for 10 s.
Got:      "the table was dropped, or the scan's timestamp is no longer readable".
Control:  the same writes and handover without the restart.
"""

import os
import signal
import time

from harness import Case, PromiseBroken, run_case, wait_until

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ncheckpoint_log_bytes = 65536\n"
TABLE = "CREATE TABLE {} (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site);"


def check_backup(case: Case) -> None:
    cluster = case.start_cluster(site_count=2, settings=SETTINGS)
    client = cluster.connect_client()
    client.apply_definitions(TABLE.format("history") + TABLE.format("command"))
    for first_key in range(0, 200_000, 1000):
        values = ", ".join(f"(0, {key})" for key in range(first_key, first_key + 1000))
        client.execute_sql(f"INSERT INTO history VALUES {values}", timeout=20)
    leader = cluster.find_leader(1)
    follower = next(node for node in cluster.get_site_nodes(1) if node != leader)

    backup = cluster.spawn_command("backup", "backup", str(case.root / "grid.backup"))
    while not any(path.stat().st_size > 50_000 for path in case.root.glob("*.partial")):
        assert backup.poll() is None
        time.sleep(0.002)
    backup.send_signal(signal.SIGSTOP)
    paused_at = time.monotonic()
    for key in range(20):
        client.execute_sql("INSERT INTO command VALUES (1, $1, $2)", [key, os.urandom(8000).hex()], timeout=20)
    time.sleep(1)
    if not case.is_control:
        cluster.kill_nodes(follower, signal_number=signal.SIGTERM)
        cluster.start_nodes(follower)
        assert wait_until(lambda: cluster.get_roles().get(follower) in ("follower", "leader"), 20), cluster.run_command(
            "status"
        ).stdout
    cluster.run_command("transfer-leadership", "--site", "1", "--to", str(follower[1])).check_returncode()
    assert time.monotonic() - paused_at < 8
    backup.send_signal(signal.SIGCONT)
    if backup.wait(60) != 0:
        raise PromiseBroken((cluster.root / "backup.log").read_text().strip())


run_case(check_backup)
