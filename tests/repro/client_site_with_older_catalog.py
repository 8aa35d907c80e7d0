"""A site that lacks the newest catalog version keeps working with the one that it has.

Trigger: site 2 is cut from the other sites, but not from clients, and misses an unrelated CREATE ROLE. A client
with home 0 then starts.
Expected: site 2 accepts its readings for an old table, and delivers its changes, as it does for an older client.
Got: no reading is answered or stored, and the stream delivers nothing while is_live is true, until the repair.
Control: the same cut without the CREATE ROLE.
"""

import warnings
from datetime import UTC, datetime

from harness import expect_equal, run_case


def check_cut_site(case):
    cluster = case.start_cluster(site_count=3, replica_count=1)
    administrator = cluster.connect_client()
    administrator.apply_definitions("""
        CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
        CREATE TABLE flow (site int, id int, at timestamptz, PRIMARY KEY (site, id))
            WITH (site_column = site, time_column = at, valid_for = '2 s');""")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    if not case.is_control:
        warnings.simplefilter("ignore")
        administrator.apply_definitions("CREATE ROLE visitor")
    cluster.connect_client(2).execute_sql("INSERT INTO command VALUES (2, 1)")
    failures = []
    changes = cluster.connect_client(0).follow_changes(2, 0, raise_on_silence=False)
    if changes.read_record(5) is None:
        failures.append(f"no change within 5 s (is_live is {changes.is_live})")
    try:
        cluster.connect_client(0).publish_readings("flow", [(2, 1, datetime.now(UTC))])
    except case.firmdb.PublishError as error:
        failures.append(str(error))
    expect_equal("failures at site 2", failures, [])


run_case(check_cut_site)
