"""The memory of ended episodes is released although their sensor has another open episode.

Trigger:  the node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes. 30,000 known sensors, 20 at a
          time, exceed the thresholds of 130 rules of criticality 0 for one sample. They then stay above the lowest one.
Expected: the node stays up.
Got:      it exits with out_of_memory, while firmdb_episode_memory_bytes is below its first warning.
Control:  the sensors return below the lowest threshold too.
"""

import contextlib
import re
from datetime import UTC, datetime
from pathlib import Path

from harness import PromiseBroken, run_case
from support import start_limited_site

MEMORY_BYTES = 1 << 30
SENSOR_COUNT = 30_000
BATCH_ROW_COUNT = 20
SCHEMA = """
CREATE TABLE flow (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE PROCEDURE report_level() LANGUAGE plpgsql AS $$ BEGIN END $$;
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
            last_line = cluster.read_log((0, 0)).splitlines()[-1][:120]
            raise PromiseBroken(f"the node exited at sensor {sensors[0]}: {last_line}")

    publish_samples(range(SENSOR_COUNT), 0.0)
    for first_id in range(0, SENSOR_COUNT, BATCH_ROW_COUNT):
        sensors = range(first_id, first_id + BATCH_ROW_COUNT)
        publish_samples(sensors, 1000.0)
        publish_samples(sensors, 0.0 if case.is_control else 0.5)
    status = Path(f"/proc/{cluster.processes[0, 0].pid}/status").read_text()
    return "the node stayed up with " + " ".join(re.search(r"VmData:.*", status)[0].split())


run_case(check_node)
