"""A statement on a whole table covers all its rows, under no assumption.

Trigger:  in a cluster of four sites, one replica restarts with a copy of the cluster file that lacks the last
          site, as on a replacement machine with an old image. A running node rejects that file. The replica
          later becomes the leader.
Expected: it refuses to start or to serve, since its own log names site 3, or its statements fail.
Got:      `SELECT sum` commits without site 3's row, and `UPDATE` of the whole table commits at three sites.
Control:  it restarts with the current file.
"""

import time

from harness import Case, expect_equal, run_case


def check_queries(case: Case) -> str:
    cluster = case.start_cluster(site_count=4)
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE feeder (site int PRIMARY KEY, load_mw int) WITH (site_column = site)")
    client.execute_sql("INSERT INTO feeder VALUES (0, 10), (1, 10), (2, 10), (3, 10)", timeout=5)

    current_file, text = cluster.file, cluster.file.read_text()
    cluster.kill_nodes((0, 0))
    cluster.file = cluster.root / "copy.toml"
    cluster.file.write_text(
        text if case.is_control else text[: text.rindex("[[sites]]")] + text[text.index("[process]") :]
    )
    cluster.start_nodes((0, 0))
    cluster.file = current_file
    cluster.wait_until_healthy(10)
    for load_mw in range(11, 14):
        cluster.run_command("transfer-leadership", "--site", "0", "--to", "0")
        time.sleep(0.2)
        try:
            count = client.execute_sql("SELECT sum(1) FROM feeder", timeout=2).rows[0][0]
            client.execute_sql("UPDATE feeder SET load_mw = $1", [load_mw], timeout=2)
        except case.firmdb.Error:
            continue
        expect_equal(
            "the row count, and the rows after a committed UPDATE of all",
            (count, [row[1] for row in client.scan_table("feeder")]),
            (4, [load_mw] * 4),
        )
    return "no statement omitted a site"


run_case(check_queries)
