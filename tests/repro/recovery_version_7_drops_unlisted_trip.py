"""docs/site-recovery.md, What a site keeps: firings that another site was handing over are canceled, "and are listed".

Trigger:  a cluster of version 7 (from $FIRMDB_RELEASE_BUILD) runs this release, and is not finalized. Site 2 stops,
          and a rule at site 1 hands it a trip. Site 2 is recovered from its replica. The overload lasts.
Expected: the trip is retried, as with 58365e87, or the report lists it.
Got:      the breaker stays closed, and neither the report nor firmdb_failed_actions names the trip.
Control:  the upgrade is finalized, so the report lists it.
"""

import os
import signal
import time
from datetime import UTC, datetime
from pathlib import Path

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = at, valid_for = '10s');
CREATE TABLE opened (site int PRIMARY KEY) WITH (site_column = site);
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO opened VALUES (2); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
    DO ALSO SELECT trigger_transaction(trip(), deadline => '1s', site => 2);
"""


def check_trip(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    cluster.start_nodes(*cluster.nodes, program=Path(os.environ["FIRMDB_RELEASE_BUILD"]) / "bin/firmdb")
    cluster.require_ready()
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)
    cluster.start_all()
    if case.is_control:
        cluster.run_command("upgrade", "finalize").check_returncode()
    feed = cluster.connect_client(1)

    def publish_flow(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            feed.publish_readings("flow", [(1, 1, mw, datetime.now(UTC))])
            time.sleep(0.5)

    publish_flow(100, 2)
    directories = cluster.destroy_nodes("2.0")
    publish_flow(1500, 4)
    cluster.start_nodes("2.0")
    result = cluster.run_command("site", "recover", 2, "--accept-loss", "--from", "replica", *directories)
    result.check_returncode()
    publish_flow(1500, 10)
    if feed.execute_sql("SELECT site FROM opened").rows:
        return "the trip was retried"
    if "procedure=trip" in result.stdout or feed.execute_sql("SELECT * FROM firmdb_failed_actions").rows:
        return "the trip is listed"
    raise PromiseBroken(f"no trip 5 s after the recovery, whose report is {result.stdout!r}")


run_case(check_trip)
