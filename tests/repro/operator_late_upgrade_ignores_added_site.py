"""A site that is upgraded from data format 2 after another site was added must work with that site.

Trigger:  site 2 is down while the cluster is upgraded from 5550092 ($FIRMDB_OLD_BUILD). Site 3 is then added as
          docs/operations.md describes it. Site 2 returns with its intact directories, the new build and the current
          cluster file.
Expected: all four sites commit together, and a backup succeeds.
Got:      sites 2 and 3 ignore each other for good. The status and the backup claim that site 3 has started on
          empty disks.
Control:  site 2 has run once with the new build before site 3 is added, and is down during the addition too.
"""

import os
import signal
from pathlib import Path

from harness import Case, PromiseBroken, run_case, wait_until


def check_late_upgrade(case: Case) -> None:
    cluster = case.create_cluster(site_count=4, settings="preallocated_log_bytes = 4096\n")
    full_text, all_nodes = cluster.file.read_text(), cluster.nodes
    sites_text, settings = full_text.split("[process]")
    cluster.file.write_text(sites_text.rsplit("[[sites]]", 1)[0] + "[process]" + settings)
    cluster.site_count, cluster.nodes = 3, all_nodes[:9]
    cluster.build = Path(os.environ["FIRMDB_OLD_BUILD"])
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    cluster.run_command(
        "sql",
        "-c",
        "CREATE TABLE breaker (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)",
        "-c",
        "INSERT INTO breaker VALUES (0, 0), (1, 0), (2, 0)",
    ).check_returncode()
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)

    cluster.build = case.build
    cluster.start_nodes(*all_nodes[: 9 if case.is_control else 6])
    for site in range(3 if case.is_control else 2):
        cluster.find_leader(site)
    if case.is_control:
        cluster.kill_nodes(*cluster.get_site_nodes(2), signal_number=signal.SIGTERM)

    old_file, cluster.file = cluster.file, cluster.root / "four_sites.toml"
    cluster.file.write_text(full_text)
    cluster.site_count, cluster.nodes = 4, all_nodes
    cluster.start_nodes(*cluster.get_site_nodes(3))
    cluster.find_leader(3)
    os.replace(cluster.file, old_file)
    cluster.file.write_text(full_text)

    def insert_rows(values: str, site: int) -> bool:
        statement = f"INSERT INTO breaker VALUES {values} ON CONFLICT DO NOTHING"
        return cluster.run_command("sql", "--site", str(site), "-c", statement).returncode == 0

    assert wait_until(lambda: insert_rows("(0, 1), (3, 1)", 0), 15)
    cluster.start_nodes(*cluster.get_site_nodes(2))
    assert cluster.wait_until_healthy()
    if not wait_until(lambda: insert_rows("(2, 2), (3, 2)", 2), 15):
        backup = cluster.run_command("backup", str(case.root / "grid.backup"))
        problems = [line for line in cluster.run_command("status").stdout.splitlines() if line.startswith("- ")]
        raise PromiseBroken("\n".join(["sites 2 and 3 commit nothing together", *problems, backup.stderr]))
    cluster.run_command("backup", str(case.root / "grid.backup")).check_returncode()


run_case(check_late_upgrade)
