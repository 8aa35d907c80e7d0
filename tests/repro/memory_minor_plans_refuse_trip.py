"""The retry plans of minor firings do not get a critical trip refused.

    memory_minor_plans_refuse_trip.py [SENSOR_COUNT ARGUMENT_BYTES]

Trigger:  the node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes. 1,000 sensors become
          overloaded in one publish, and stay so. Their action of criticality 0 increments a counter, and triggers a
          child with an argument of 100 KB. Then a relay fires a rule of criticality 15.
Expected: criticality 0 fills about half of the episodes' budget, and the trip commits.
Got:      the plans exceed the whole budget, and the trip is refused with limit_exceeded at every sample.
Control:  the sensors become overloaded 10 at a time.
"""

import contextlib
import resource
import time
from datetime import UTC, datetime

from harness import PromiseBroken, run_case

MEMORY_BYTES = 1 << 30
TABLE = """CREATE TABLE {} (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');"""
SCHEMA = """
CREATE TABLE scheme (site int PRIMARY KEY, run_count bigint) WITH (site_column = site);
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE report_overload(p_report text) LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE scheme SET run_count = run_count + 1 WHERE site = 0;
    PERFORM trigger_transaction(report_overload(repeat('x', {})));
END $$;
CREATE PROCEDURE trip_line(p_id int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, p_id); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(run_scheme(), criticality => 0);
CREATE RULE trip AS ON UPDATE TO relay WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(trip_line(NEW.id), criticality => 15);
"""


def check_trip(case):
    sensor_count, argument_bytes = map(int, case.arguments or (1000, 100_000))
    cluster = case.create_cluster(site_count=1, replica_count=1)
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_BYTES, limits[1]))
    cluster.start_nodes(*cluster.nodes)
    resource.setrlimit(resource.RLIMIT_DATA, limits)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(TABLE.format("flow") + TABLE.format("relay") + SCHEMA.format(argument_bytes))
    client.execute_sql("INSERT INTO scheme VALUES (0, 0)")

    def publish_samples(table, sensors):
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings(table, [(0, sensor, 500.0, datetime.now(UTC)) for sensor in sensors])
        if cluster.get_exited_nodes():
            raise PromiseBroken(f"the node exited: {cluster.read_log((0, 0)).splitlines()[-1][:120]}")

    batch_row_count = 10 if case.is_control else sensor_count
    for first_id in range(0, sensor_count, batch_row_count):
        publish_samples("flow", range(first_id, first_id + batch_row_count))
        time.sleep(0.05)
    time.sleep(5)
    for _ in range(30):
        publish_samples("flow", range(sensor_count))
        publish_samples("relay", [1])
        time.sleep(0.1)
    summary = f"{client.execute_sql('SELECT run_count FROM scheme').rows[0][0]} minor actions; " + " ".join(
        line for line in cluster.run_command("status").stdout.splitlines() if "episodes" in line
    )
    if not client.execute_sql("SELECT id FROM command").rows:
        raise PromiseBroken(f"the trip did not commit in 30 samples; {summary}")
    return summary


run_case(check_trip)
