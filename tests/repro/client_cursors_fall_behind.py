"""The site moves a cursor past records that its role may not read every 100 ms, also without a subscriber.

Trigger: no fault. A site has 200 cursors of a role that may read only `command`, and 10,000 changes a second of
another table.
Expected: every cursor stays at the stream's end.
Got: they fall behind until their positions are evicted. Each restarted actuator is then told that it has missed
records, although no command was written.
Control: 5 cursors.
"""

import time

from harness import expect_equal, run_case


def check_cursors(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions("""
        CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
        CREATE TABLE meter (site int, id int, total bigint, note text, PRIMARY KEY (site, id)) WITH (site_column =
    site);
        CREATE ROLE actuator; GRANT SELECT ON command TO actuator;""")
    client.execute_sql(
        "DO $$ BEGIN FOR i IN 1..200 LOOP INSERT INTO meter VALUES (0, i, 0, repeat('x', 50)); END LOOP; END $$"
    )
    cluster.run_command("credentials", "issue", "--role", "actuator").check_returncode()
    actuator = cluster.connect_client(role="actuator")
    for index in range(5 if case.is_control else 200):
        actuator.follow_changes(cursor=f"bay{index}").close()
    start_time = time.monotonic()
    for index in range(25 * 50):
        time.sleep(max(0.0, start_time + index / 50 - time.monotonic()))
        client.execute_sql("UPDATE meter SET total = total + 1 WHERE site = 0")
    gap_count = client.execute_sql("SELECT count(*) FROM firmdb_cursors WHERE missed_records > 0").rows[0][0]
    expect_equal("cursors with a gap", gap_count, 0)


run_case(check_cursors)
