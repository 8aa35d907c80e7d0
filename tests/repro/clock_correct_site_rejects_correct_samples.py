"""A site whose clock is correct stores the fresh samples of a sensor whose clock is correct.

Trigger:  the publisher's machine is 1.5 s ahead, and one of these holds:
          default: it shares the time source of site 0, and site 2 is down, so that site 1 hears only site 0.
          `pair`: it shares the time source of site 0, in a cluster of two sites.
          `sole`: the only site was 1.5 s ahead too, and has been corrected.
          `isolated`: all clocks were an hour ahead, all but the publisher's are corrected, and site 1 is cut off.
Expected: all 20 samples are accepted, and the overload trips the line.
Got:      all are rejected with "the clock of site 1 is ... behind the publisher's", and nothing trips.
Control:  the publisher's clock is correct.
"""

import os
import subprocess
import sys
import time

from checkers.clock_offset import set_clock_offset
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw float8)
    WITH (site_column = site, time_column = at, valid_for = '500ms');
CREATE TABLE feeder (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET trip_count = 1 WHERE site = p_site; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
    DO ALSO SELECT trigger_transaction(trip_line(NEW.site), deadline => '300ms')"""
PUBLISHER = """
import select, sys, firmdb
from datetime import UTC, datetime, timedelta
site, offset = int(sys.argv[2]), timedelta(seconds=float(sys.argv[3]))
client = firmdb.Client(sys.argv[1], site=site)
client.execute_sql("SELECT 1", timeout=5)
errors = []
for _ in range(20):
    try:
        client.publish_readings("flow", [(site, datetime.now(UTC) - offset, 1000.0)])
    except firmdb.Error as error:
        errors.append(error)
    select.select([], [], [], 0.1)  # time.sleep fails under libfaketime.
print(len(errors), "of 20 publications failed", errors[-1:])
"""


def check_samples(case: Case) -> None:
    variant = case.arguments[0] if case.arguments else "default"
    cluster = case.create_cluster(site_count={"sole": 1, "pair": 2}.get(variant, 3), replica_count=1)
    site = 0 if variant == "sole" else 1
    offset_seconds = 3600 if variant == "isolated" else 1.5
    is_corrected = variant in ("sole", "isolated")
    environment = set_clock_offset(cluster.root, offset_seconds)
    for node in cluster.nodes:
        cluster.start_nodes(node, environment=environment if is_corrected or node == (0, 0) else None)
    assert cluster.wait_until_healthy()
    cluster.connect_client().apply_definitions(SCHEMA)
    time.sleep(1)
    if is_corrected:
        set_clock_offset(cluster.root, 0)
        time.sleep(7)
    if variant == "isolated":
        cluster.cut_links([(1, 0)], [(0, 0), (2, 0)])
    elif variant == "default":
        cluster.kill_nodes((2, 0))
    time.sleep(2)
    client = cluster.connect_client(site)
    client.execute_sql("INSERT INTO feeder VALUES ($1, 0)", [site], timeout=5)
    publisher_offset = 0 if case.is_control else offset_seconds
    environment = set_clock_offset(case.root, publisher_offset)
    subprocess.run(
        [sys.executable, "-c", PUBLISHER, str(cluster.file), str(site), str(publisher_offset)],
        env={**os.environ, **environment, "PYTHONPATH": str(case.build / "python")},
        check=True,
        timeout=60,
    )
    rows = client.execute_sql("SELECT trip_count FROM feeder WHERE site = $1", [site], timeout=5).rows
    expect_equal("trip count", rows, [(1,)])


run_case(check_samples)
