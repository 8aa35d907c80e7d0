"""scan_table yields the rows of all sites. A backup "needs every site" (docs/operations.md).

Trigger: a site is added as docs/operations.md describes. A client that connected before then scans a table, and
`firmdb backup` runs with a copy of the cluster file from before.
Expected: the new site's rows, which a SELECT of the same client returns, or an error that asks to reconnect.
Got: both succeed without those rows.
Control: the client reconnects, and the backup has the new file.
"""

import contextlib
import re
import subprocess
import time

from harness import expect_equal, run_case


def check_rows(case):
    cluster = case.create_cluster(site_count=4, replica_count=1)
    new_text = cluster.file.read_text()
    old_text = new_text[: new_text.rindex("[[sites]]")] + new_text[new_text.index("[process]") :]
    copied_file = cluster.root / "copy.toml"
    copied_file.write_text(new_text if case.is_control else old_text)
    cluster.file.write_text(old_text)
    cluster.start_nodes(*cluster.nodes[:3])
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE item (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    cluster.file.write_text(new_text)
    cluster.start_nodes((3, 0))
    cluster.wait_until_healthy()
    time.sleep(3)
    if case.is_control:
        client = cluster.connect_client()
    client.execute_sql("INSERT INTO item VALUES (0, 1), (3, 1)")
    counts = {"SELECT": len(client.execute_sql("SELECT * FROM item").rows)}
    with contextlib.suppress(case.firmdb.Error):
        counts["scan_table"] = len(list(client.scan_table("item")))
    backup = subprocess.run(
        [case.build / "bin/firmdb", "backup", case.root / "backup", "--cluster", copied_file],
        capture_output=True,
        text=True,
        check=False,
    )
    if backup.returncode == 0:
        counts["backup"] = int(re.search(r"(\d+) rows?", backup.stdout)[1])
    expect_equal("row counts", counts, dict.fromkeys(counts, 2))


run_case(check_rows)
