"""docs/operations.md: a backup has each open episode, "so a lasting condition causes no second action", and
docs/protection-schemes.md: a rule's state survives failover.

Trigger: an until_committed rule has shed once, and the overload lasts. A backup is restored, and the sensor reports
without a pause from then on. 63 s later, the site's leader hands over to a follower (`firmdb transfer-leadership`).
Expected: the count stays 1, and a later overload raises it to 2.
Got: the new leader ends the restored episode and sheds again during the first overload.
Control: the cluster restarts from its own files instead of the backup.
"""

import shutil
import time

from checkers.rules_support import Feed, query_rows
from harness import Case, expect_equal, run_case, wait_until
from support import LONG_TIMEOUTS

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = 0; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(shed_load());
"""


def check_single_action(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, settings=LONG_TIMEOUTS)

    def get_shed_count() -> int:
        return query_rows(case, client, "SELECT shed_count FROM relief")[0][0]

    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (0, 0)")
    feed = Feed(case, client, "flow", [(0, 1200.0)])
    assert wait_until(lambda: get_shed_count() == 1, 10), "the rule should have acted"
    path = str(case.root / "grid.backup")
    cluster.run_command("backup", path).check_returncode()
    feed.stop()
    cluster.kill_nodes(*cluster.nodes)
    if not case.is_control:
        shutil.rmtree(cluster.root / "data")
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    if not case.is_control:
        cluster.run_command("restore", path).check_returncode()
    client = cluster.connect_client()
    feed = Feed(case, client, "flow", [(0, 1200.0)])
    time.sleep(63)
    expect_equal("shed count 63 s after the restore", get_shed_count(), 1)
    follower = (cluster.find_leader(0)[1] + 1) % 3
    cluster.run_command("transfer-leadership", "--site", "0", "--to", str(follower)).check_returncode()
    time.sleep(2)
    expect_equal("shed count after the handover", get_shed_count(), 1)
    for mw in (500.0, 1200.0):
        feed.rows = [(0, mw)]
        time.sleep(1.5)
    expect_equal("shed count after a second overload", get_shed_count(), 2)


run_case(check_single_action)
