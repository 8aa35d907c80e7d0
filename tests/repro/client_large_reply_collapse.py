"""A client that reaches its home gets a definite answer, and a result may have 3 MiB.

Trigger: no fault. One thread repeats a SELECT with a 2 MB result over a 30 Mbit/s link, which carries that in 0.6
s.
Expected: each call commits in about 0.6 s.
Got: the first commits, and every later one ends as outcome_unknown after its 5 s. The client resends the request
while the reply is on its way, the site answers each copy in full, and the copies expire half sent.
Control: the same calls with 200 kB results.
"""

import subprocess

from harness import expect_equal, run_case

NETWORK = "[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = 30\n"


def check_answers(case):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(site_count=2, replica_count=1, settings=NETWORK)
    # A client is at its home site's location, so this puts the link between it and its node.
    cluster.file.write_text(cluster.file.read_text().replace("location = 1", "location = 0"))
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy(20):
        raise TimeoutError((cluster.root / "up.log").read_text())
    client = cluster.connect_client(1)
    client.apply_definitions(
        "CREATE TABLE item (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    for index in range(100):
        client.execute_sql(
            "INSERT INTO item VALUES (1, $1, repeat('x', $2))", [index, 2_000 if case.is_control else 20_000]
        )
    answers = []
    for _ in range(7):
        try:
            answers.append(len(client.execute_sql("SELECT * FROM item WHERE site = 1").rows))
        except case.firmdb.Error as error:
            answers.append(type(error).__name__)
    expect_equal("row counts", answers, 7 * [100])


run_case(check_answers)
