"""One replica on a directory from before the cluster returned to copies overwrites the intact majority.

Trigger:  the cluster is stopped and copied, runs on with four handovers, and is then returned to those copies as the
          manual describes. It commits 20 rows. At a later restart of site 0, one replica has the directory that was set
          aside at the return. With `running`, its peers keep running, and the result depends on who wins the election.
          `three_sites` adds two sites.
Expected: the node is refused or replaces its log, and the site has the 20 rows and no abandoned one.
Got:      the site serves the abandoned rows, and the acknowledged ones are gone from all disks.
Control:  that replica has the copy, which is merely old.
"""

from checkers.abandoned_directory import check_rows, transfer_leadership
from harness import run_case

run_case(lambda case: check_rows(case, transfer_leadership, uses_copy=case.is_control))
