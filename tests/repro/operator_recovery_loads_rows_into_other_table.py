"""docs/site-recovery.md: a replica gives the site its durable rows, and a source of another history is refused.

Trigger:  site 0 is cut off, creates table `meter_note`, stores a row in it, and is lost. It is recovered from a backup,
          and table `trip_command` is created. Then the old disk turns out to be readable, so site 0 is recovered again,
          from that replica.
Expected: `trip_command` stays empty. The command may refuse the directory, or skip the table.
Got:      the row of `meter_note` is in `trip_command`, which got the same table id.
Control:  site 0 is not cut off, so the other sites have `meter_note`.
"""

import time

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, expect_equal, run_case

TABLE = "CREATE TABLE {} WITH (site_column = site)"


def check_commands(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(0)
    client.apply_definitions(TABLE.format("feeder (site int PRIMARY KEY)"))
    backup_file = write_backup(cluster)
    if not case.is_control:
        cluster.cut_links([(0, 0)], [(1, 0), (2, 0)])
    client.apply_definitions(TABLE.format("meter_note (site int, meter int, kwh bigint, PRIMARY KEY (site, meter))"))
    client.execute_sql("INSERT INTO meter_note VALUES (0, 17, 4200)")
    time.sleep(0.5)
    directory = destroy_site(cluster, 0)
    cluster.repair_links()
    recover_sites(cluster, [0], "backup", backup_file)

    client = cluster.connect_client(1)
    client.apply_definitions(TABLE.format("trip_command (site int, feeder int, kw bigint, PRIMARY KEY (site, feeder))"))
    destroy_site(cluster, 0)
    try:
        print(recover_sites(cluster, [0], "replica", directory), end="")
    except RuntimeError as error:
        assert not case.is_control, error
        cluster.run_command("site", "recover", "0", "--accept-loss", "--from", "empty").check_returncode()
    expect_equal("rows of trip_command", client.execute_sql("SELECT * FROM trip_command").rows, [])


run_case(check_commands)
