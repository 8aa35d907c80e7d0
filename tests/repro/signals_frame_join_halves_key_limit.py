"""docs/signals.md, History: a query reads at most "4,096 frames or ranges in a join".

Trigger: no fault. A query joins one frame of each of 3,000 sensors with the same frame of its peer at another site.
Expected: 3,000 rows, as with the release.
Got: "statement reads more than 4096 keys and key ranges". The check for the first relation's frames doubles the reads.
Control: 1,500 sensors.
"""

from datetime import UTC, datetime

from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s', history = '1min');
"""
QUERY = """
SELECT count(*) FROM flow_history a, flow_history b
WHERE a.site = 0 AND a.sampled_at >= $1 AND b.site = 1 AND b.line = a.line AND b.sampled_at = a.sampled_at
"""


def check_join(case: Case) -> str:
    client = case.start_cluster(site_count=2, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    sensor_count = 1500 if case.is_control else 3000
    sampled_at = datetime.now(UTC)
    client.publish_readings("flow", [(site, line, 1.0, sampled_at) for site in (0, 1) for line in range(sensor_count)])
    try:
        expect_equal("row count", client.execute_sql(QUERY, [sampled_at]).rows, [(sensor_count,)])
    except case.firmdb.Error as error:
        raise PromiseBroken(f"the join of {sensor_count} frames failed: {error}") from error
    return f"{sensor_count} frames are joined"


run_case(check_join)
