"""A storm of firings skips `once` rules whose condition holds for one sample, and they have no outcome.

Trigger: 3,300 sensors exceed the thresholds of 30 rules of criticality 0 for one sample.
Expected: each of those firings is committed, or recorded as refused.
Got: most are only counted in firmdb_skipped_firings_total.
Control: 10 sensors.
"""

import time
from datetime import UTC, datetime

from harness import PromiseBroken, run_case

RULE_COUNT = 30
SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE PROCEDURE report_event(line integer) LANGUAGE plpgsql AS $$ BEGIN END $$;
"""
RULE = """CREATE RULE level{0} AS ON UPDATE TO flow WHERE NEW.mw > {0} DO ALSO SELECT
    trigger_transaction(report_event(NEW.id), criticality => 0, repeat => 'once');"""


def count_firings(case):
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA + "".join(map(RULE.format, range(900, 900 + RULE_COUNT))))
    sensor_count = 10 if case.is_control else 3300
    for mw in (2000.0, 1.0):
        now = datetime.now(UTC)
        client.publish_readings("flow", [(0, line, mw, now) for line in range(sensor_count)])
    time.sleep(1)
    firing_count = client.execute_sql("SELECT sum(firing_count) FROM firmdb_rules", criticality=15).rows[0][0]
    if firing_count != sensor_count * RULE_COUNT:
        raise PromiseBroken(f"{firing_count} of {sensor_count * RULE_COUNT} firings were logged")


run_case(count_firings)
