"""A subscriber that subscribes and then scans loses a command of a site whose clock is ahead.

Trigger:  site 1 is cut off from the other sites, and its clock steps forward by 1 s. A command commits there.
          A client with home 0, which reaches every site, follows site 1 and then scans the table.
Expected: the command is in the rows or in the stream, or the scan fails.
Got:      it is in neither, and no gap is reported.
Control:  the clock does not step.
"""

import time

from checkers.clock_offset import set_clock_offset
from harness import Case, PromiseBroken, run_case


def check_initial_scan(case: Case) -> str:
    cluster = case.create_cluster(replica_count=1)
    cluster.start_nodes((0, 0), (2, 0))
    cluster.start_nodes((1, 0), environment=set_clock_offset(cluster.root, 0))
    assert cluster.wait_until_healthy()
    subscriber, writer = cluster.connect_client(0), cluster.connect_client(1)
    writer.apply_definitions(
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    list(subscriber.scan_table("command"))
    cluster.cut_links([(1, 0)], [(0, 0), (2, 0)])
    set_clock_offset(cluster.root, 0 if case.is_control else 1)
    time.sleep(3)
    writer.execute_sql("INSERT INTO command VALUES (1, 1)", timeout=5)
    time.sleep(0.2)
    with subscriber.follow_changes(site=1, raise_on_silence=False) as changes:
        try:
            rows = list(subscriber.scan_table("command"))
        except case.firmdb.Error as error:
            return f"the scan failed: {error}"
        writer.execute_sql("INSERT INTO command VALUES (1, 2)", timeout=5)
        first_row = changes.read_record(5).row
    if (1, 1) not in [*rows, first_row]:
        raise PromiseBroken(f"the scan returned {rows}, and the stream began with {first_row}")
    return f"the scan returned {rows}, and the stream began with {first_row}"


run_case(check_initial_scan)
