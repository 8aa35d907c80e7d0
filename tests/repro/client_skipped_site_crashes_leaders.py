"""Exceeding a limit is an error, and one lost site does not stop the others.

Trigger: site 2 is down, and a client calls a procedure that sums 40,000 readings (text tags of 51 bytes) with
is_reachable(site) and stores the total.
Expected: limit_exceeded, as while site 2 is up.
Got: the leader of site 0 aborts at an assertion on the size of a log entry. The client resends the call to the next
leader, which aborts too, so site 0 is down as well.
Control: site 2 stays up.
"""

import time
from datetime import UTC, datetime

from harness import PromiseBroken, run_case

SCHEMA = """
CREATE TABLE total (site int, mw float8, PRIMARY KEY (site)) WITH (site_column = site);
CREATE TABLE line_flow (site int, tag text, mw float8, at timestamptz, PRIMARY KEY (site, tag))
    WITH (site_column = site, time_column = at, valid_for = '60 s');
CREATE PROCEDURE store_total() LANGUAGE plpgsql AS $$ DECLARE sum_mw float8; BEGIN
    SELECT sum(mw) INTO sum_mw FROM line_flow WHERE is_reachable(site);
    INSERT INTO total VALUES (0, sum_mw);
END $$;
"""


def check_nodes_survive(case):
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.publish_readings(
        "line_flow",
        [
            (site, f"substation-{site}/bay-{index:05}/feeder/active-power/phase-a1", 1.0, datetime.now(UTC))
            for site in (0, 1)
            for index in range(20_000)
        ],
    )
    if not case.is_control:
        cluster.kill_nodes(*cluster.get_site_nodes(2))
    time.sleep(1)
    try:
        client.call_procedure("store_total")
    except case.firmdb.Error as error:
        print(type(error).__name__, error)
    time.sleep(1)
    if exited := cluster.get_exited_nodes():
        raise PromiseBroken(f"nodes exited: {exited}: {cluster.read_log(min(exited)).splitlines()[-1]}")


run_case(check_nodes_survive)
