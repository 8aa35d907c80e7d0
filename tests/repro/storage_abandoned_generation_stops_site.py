"""An abandoned directory of a higher generation stops its site, and the status advises erasing the intact majority.

Trigger:  the cluster is copied, is later moved twice to copies of its directories, and then returns to the first
          copies. It commits 20 rows. At a restart, one replica has the directory that was set aside at the return.
Expected: that replica is refused, and the other two serve.
Got:      none serves. The status says that this replica "has later commits: keep it, and replace or erase theirs".
Control:  that replica has the first copy, which is merely old.
"""

import shutil
import time

from checkers.abandoned_directory import check_rows, run_and_insert
from harness import Cluster, run_case


def move_to_copies_twice(cluster: Cluster) -> None:
    data = cluster.root / "data"
    for move_index in range(2):
        cluster.kill_nodes(*cluster.nodes)
        shutil.copytree(data.rename(cluster.root / f"moved{move_index}"), data)
        run_and_insert(cluster, range(200 + move_index, 201 + move_index))
        time.sleep(0.5)


run_case(lambda case: check_rows(case, move_to_copies_twice, uses_copy=case.is_control))
