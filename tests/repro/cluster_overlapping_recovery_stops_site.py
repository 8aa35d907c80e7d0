"""docs/site-recovery.md: the command refuses a site that "is still heard, or its nodes have data". A known issue.

Trigger:  two operators recover site 2 at once, from a replica and from a backup. The second command checks the site
          while the first settles, and is then delayed until the first has ended. Here a blocked terminal delays each.
Expected: the second command fails without an effect, and the recovered site serves on.
Got:      it fences the recovered site and then fails. The site is `rolled_back`, with the commits that it has
          acknowledged since, and needs another recovery.
Control:  the second command starts after the first has ended.
"""

import fcntl
import os
import subprocess
import time
from pathlib import Path

from checkers.cluster_support import ShardedCluster, retry_call
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = "CREATE TABLE permit (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
PIPE_BYTES = 4096
FIRST_LINE = "Fencing the lost site at 2 shards.\n"


class BlockedRecovery:
    """A `site recover` whose standard error blocks after `free_bytes`."""

    def __init__(self, cluster: ShardedCluster, free_bytes: int, *source: object) -> None:
        self.read_end, write_end = os.pipe()
        fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
        os.write(write_end, b" " * (PIPE_BYTES - free_bytes))
        arguments = ["site", "recover", 2, "--accept-loss", "--from", *source]
        self.process = cluster.spawn_command("recovery", *arguments, stderr=write_end, stdout=subprocess.DEVNULL)
        os.close(write_end)
        # A blocked write(2) or writev(2) shows as the system call 1 or 20 with descriptor 2, on x86-64.
        wait_until(lambda: Path(f"/proc/{self.process.pid}/syscall").read_text().startswith(("1 0x2 ", "20 0x2 ")), 8)

    def run_to_completion(self) -> tuple[int, str]:
        with os.fdopen(self.read_end) as output:
            last_line = output.read().strip().splitlines()[-1]
        return self.process.wait(), last_line


def check_recovered_site(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    cluster.start_all()
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO permit VALUES (2, 1)")
    backup_file = cluster.root / "grid.backup"
    cluster.run_command("backup", backup_file).check_returncode()
    [directory] = cluster.destroy_nodes("2.0")
    cluster.start_nodes("2.0")
    time.sleep(2)

    first = BlockedRecovery(cluster, len(FIRST_LINE), "replica", directory)
    second = None if case.is_control else BlockedRecovery(cluster, 0, "backup", backup_file)
    first_result = first.run_to_completion()
    assert first_result[0] == 0, first_result
    retry_call(case, lambda: client.execute_sql("INSERT INTO permit VALUES (2, 2) ON CONFLICT DO NOTHING"))
    second_result = (second or BlockedRecovery(cluster, 0, "backup", backup_file)).run_to_completion()
    time.sleep(3)
    try:
        rows = retry_call(case, lambda: client.execute_sql("SELECT id FROM permit WHERE site = 2").rows, 10)
    except case.firmdb.Error as error:
        raise PromiseBroken(f"node 2.0 is {cluster.get_roles()['2.0']} after {second_result}: {error}") from error
    if rows != [(1,), (2,)]:
        raise PromiseBroken(f"site 2 has {rows} after {second_result}")
    return f"the second command ended with {second_result}"


run_case(check_recovered_site)
