"""The retry plans of open episodes count toward the memory of episodes.

Trigger:  the node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes. 30,000 sensors, 10 at a time,
          become overloaded and stay so. Their action of criticality 0 increments a counter, and triggers a child
          with an argument of 30 KB. Both commit.
Expected: the node stays up.
Got:      it exits with out_of_memory, although the rows and the episodes are far below their limits.
Control:  each overload ends.
"""

import contextlib
import re
import resource
import time
from datetime import UTC, datetime
from pathlib import Path

from harness import PromiseBroken, run_case

MEMORY_BYTES = 1 << 30
SENSOR_COUNT = 30_000
BATCH_ROW_COUNT = 10
SCHEMA = """
CREATE TABLE flow (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE scheme (site int PRIMARY KEY, run_count bigint) WITH (site_column = site);
CREATE PROCEDURE report_overload(p_report text) LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE scheme SET run_count = run_count + 1 WHERE site = 0;
    PERFORM trigger_transaction(report_overload(repeat('x', 30000)));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(run_scheme(), criticality => 0, deadline => '2s');
"""


def check_node(case):
    cluster = case.create_cluster(site_count=1, replica_count=1)
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_BYTES, limits[1]))
    cluster.start_nodes(*cluster.nodes)
    resource.setrlimit(resource.RLIMIT_DATA, limits)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO scheme VALUES (0, 0)")

    def publish_samples(sensors, mw):
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings("flow", [(0, sensor, mw, datetime.now(UTC)) for sensor in sensors])
        if cluster.get_exited_nodes():
            last_line = cluster.read_log((0, 0)).splitlines()[-1][:120]
            raise PromiseBroken(f"the node exited at sensor {sensors[0]}: {last_line}")

    for first_id in range(0, SENSOR_COUNT, BATCH_ROW_COUNT):
        sensors = range(first_id, first_id + BATCH_ROW_COUNT)
        publish_samples(sensors, 1000.0)
        time.sleep(0.01)
        publish_samples(sensors, 0.0 if case.is_control else 1000.0)
    status = Path(f"/proc/{cluster.processes[0, 0].pid}/status").read_text()
    run_count = client.execute_sql("SELECT run_count FROM scheme", criticality=15).rows[0][0]
    return f"the node stayed up for {run_count} actions, with " + " ".join(re.search(r"VmData:.*", status)[0].split())


run_case(check_node)
