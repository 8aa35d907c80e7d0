"""The open episodes of criticality-0 rules exhaust a node's memory.

Trigger:  the node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes. 30,000 known sensors exceed
          the thresholds of 130 rules of criticality 0, whose pickup delay is a minute. Then a relay fires a trip.
Expected: new minor episodes are refused, the node stays up, and the trip commits.
Got:      the node exits with out_of_memory.
Control:  the sensors stay below the thresholds.
"""

import contextlib
from datetime import UTC, datetime

from harness import PromiseBroken, run_case, wait_until
from support import start_limited_site

MEMORY_BYTES = 1 << 30
SENSOR_COUNT = 30_000
BATCH_ROW_COUNT = 20
SCHEMA = """
CREATE TABLE flow (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE report_level() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE PROCEDURE trip_line(p_id int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, p_id); END $$;
CREATE RULE trip AS ON UPDATE TO flow WHERE NEW.mw < 0
DO ALSO SELECT trigger_transaction(trip_line(NEW.id), criticality => 10);
""" + "".join(
    f"CREATE RULE level_{level} AS ON UPDATE TO flow WHERE NEW.mw > {level} "
    "DO ALSO SELECT trigger_transaction(report_level(), criticality => 0, pickup_delay => '1min');"
    for level in range(130)
)


def check_node(case):
    cluster = start_limited_site(case, MEMORY_BYTES, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)

    def publish_samples(sensors, mw):
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings("flow", [(0, sensor, mw, datetime.now(UTC)) for sensor in sensors])
        if cluster.get_exited_nodes():
            raise PromiseBroken(f"the node exited: {cluster.read_log((0, 0)).splitlines()[-1][:120]}")

    publish_samples(range(SENSOR_COUNT + 1), 0.0)
    for first_id in range(0, SENSOR_COUNT, BATCH_ROW_COUNT):
        publish_samples(range(first_id, first_id + BATCH_ROW_COUNT), 0.0 if case.is_control else 1000.0)
    publish_samples([SENSOR_COUNT], -1.0)
    if not wait_until(lambda: client.execute_sql("SELECT id FROM command", criticality=15).rows, 5):
        raise PromiseBroken("the trip did not commit")


run_case(check_node)
