"""scan_table yields all rows of one snapshot, or fails.

Trigger: another client drops the table and creates one of the same name between two pages of a scan.
Expected: all 600 rows of the snapshot, or a firmdb.Error, as after a DROP TABLE alone.
Got: the scan ends normally with only the pages that it had already fetched.
Control: the table is dropped and not created again.
"""

import itertools

from harness import expect_equal, run_case

TABLE = "CREATE TABLE item (site int, id int, pad text, PRIMARY KEY (site, id)) WITH (site_column = site);"


def check_scan(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(TABLE)
    for index in range(600):
        client.execute_sql("INSERT INTO item VALUES (0, $1, repeat('x', 20000))", [index])
    scan = client.scan_table("item")
    rows = list(itertools.islice(scan, 1))
    cluster.connect_client().apply_definitions("DROP TABLE item;" + ("" if case.is_control else TABLE))
    try:
        rows.extend(scan)
    except case.firmdb.Error as error:
        return f"the scan failed: {error}"
    expect_equal("rows of a scan that ended without an error", len(rows), 600)


run_case(check_scan)
