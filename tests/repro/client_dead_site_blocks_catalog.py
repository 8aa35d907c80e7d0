"""An unreachable site does not affect a client's feeds and streams at the other sites.

Trigger: site 2 is down, and one thread of a client calls follow_changes(site=2).
Expected: the same client's reading for its healthy home site is accepted, and site 0's changes arrive at once.
Got: both wait for request_timeout (10 s). The reading is then rejected with "no reply from its node at
site 2", and site 0's stream delivers nothing meanwhile although it reports no silence.
Control: site 2 is down too, but nothing subscribes to it.
"""

import contextlib
import threading
import time
from datetime import UTC, datetime

from harness import expect_equal, run_case


def check_healthy_site(case):
    cluster = case.start_cluster(site_count=3, replica_count=1)
    writer = cluster.connect_client()
    writer.apply_definitions("""
        CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
        CREATE TABLE flow (site int, id int, at timestamptz, PRIMARY KEY (site, id))
            WITH (site_column = site, time_column = at, valid_for = '2 s');""")
    cluster.kill_nodes((2, 0))
    client = cluster.connect_client()
    failures = []

    def follow_dead_site():
        with contextlib.suppress(case.firmdb.Error):
            client.follow_changes(site=2)

    if not case.is_control:
        threading.Thread(target=follow_dead_site, daemon=True).start()
    time.sleep(0.2)
    changes = client.follow_changes(site=0, raise_on_silence=False)
    writer.execute_sql("INSERT INTO command VALUES (0, 1)")
    if changes.read_record(3) is None:
        failures.append(f"site 0's change did not arrive within 3 s (is_live is {changes.is_live})")
    start_time = time.monotonic()
    try:
        client.publish_readings("flow", [(0, 1, datetime.now(UTC))])
    except case.firmdb.PublishError as error:
        failures.append(f"a reading for site 0 failed after {time.monotonic() - start_time:.1f} s: {error}")
    expect_equal("failures at the healthy site", failures, [])


run_case(check_healthy_site)
