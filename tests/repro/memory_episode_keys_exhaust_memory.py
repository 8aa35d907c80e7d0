"""The idempotency keys of open episodes count toward the memory of episodes, also in a burst.

Trigger:  the node has RLIMIT_DATA = 1 GiB. 30,000 sensors become overloaded at once, and report ten times. Their
          check of criticality 0 triggers 200 children with keys of 60 bytes, which would take over 1 GiB in all.
Expected: the node stays up, and the episodes stay within their budget.
Got:      they took 149 MiB of a budget of 64 MiB, because all were opened before any had its keys.
Control:  the check triggers one child.
"""

import contextlib
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case
from support import get_metrics, start_limited_site

MEMORY_BYTES = 1 << 30
SENSOR_COUNT = 30_000
SCHEMA = """
CREATE TABLE flow (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE PROCEDURE check_feeder() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$
BEGIN
    FOR feeder IN 1..{child_count} LOOP
        PERFORM trigger_transaction(check_feeder(), idempotency_key => repeat('x', 57) || feeder);
    END LOOP;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(check_line(), criticality => 0, deadline => '30s');
"""


def check_node(case: Case) -> str:
    cluster = start_limited_site(case, MEMORY_BYTES, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(child_count=1 if case.is_control else 200))
    max_byte_count = 0
    for _ in range(10):
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings("flow", [(0, sensor, 1000.0, datetime.now(UTC)) for sensor in range(SENSOR_COUNT)])
        time.sleep(3)
        if cluster.get_exited_nodes():
            raise PromiseBroken(f"the node exited: {cluster.read_log((0, 0)).splitlines()[-1][:120]}")
        byte_count = get_metrics(cluster, (0, 0))["firmdb_episode_memory_bytes"]
        max_byte_count = max(max_byte_count, byte_count)
    limit_byte_count = get_metrics(cluster, (0, 0))["firmdb_row_memory_limit_bytes"]
    result = f"episodes took {max_byte_count / 2**20:.0f} MiB, of a memory limit of {limit_byte_count / 2**20:.0f} MiB"
    if max_byte_count > max(limit_byte_count / 4, 64 * 2**20):
        raise PromiseBroken(result)
    return result


run_case(check_node)
