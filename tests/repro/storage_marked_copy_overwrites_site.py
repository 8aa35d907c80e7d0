"""Marking a copy erases its branch, so one restored replica overwrites the intact majority.

Trigger:  the cluster is stopped and copied, runs on with four handovers, and is then returned to those copies as the
          manual describes. It commits 20 rows. Later one replica's directory is restored from a snapshot of the
          abandoned period, and marked as a copy as the manual describes. Site 0 restarts. With `running`, only that
          replica does. With `zeroed`, STATUS is corrupt instead. `three_sites` adds two sites.
Expected: the node is refused or replaces its log, and the site has the 20 rows and no abandoned one.
Got:      the site serves the abandoned rows, and the acknowledged ones are gone from all disks.
Control:  the same directory is not marked.
"""

from checkers.abandoned_directory import check_rows, transfer_leadership
from harness import Case, run_case


def check_marked_directory(case: Case) -> None:
    status_text = "\0" * 40 if "zeroed" in case.arguments else "unverified\n"
    check_rows(case, transfer_leadership, uses_copy=False, status_text=None if case.is_control else status_text)


run_case(check_marked_directory)
