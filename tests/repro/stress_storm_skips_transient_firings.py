"""A storm of firings skips `once` rules whose condition holds for one sample, and they have no outcome.

Trigger: 3,300 sensors exceed the thresholds of 30 rules of criticality 0 for one sample.
Expected: each of those firings is committed, or recorded as refused.
Got: most are only counted in firmdb_skipped_firings_total.
Control: 10 sensors.
"""

import time
from datetime import UTC, datetime

from harness import PromiseBroken, expect_equal, run_case

RULE_COUNT = 30
SKIP_PREFIX = "skipped rules: "
SETTINGS = "[engine]\noutcome_retention_bytes = 64000000\n"
SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE PROCEDURE report_event(line integer) LANGUAGE plpgsql AS $$ BEGIN END $$;
"""
RULE = """CREATE RULE level{0} AS ON UPDATE TO flow WHERE NEW.mw > {0} DO ALSO SELECT
    trigger_transaction(report_event(NEW.id), criticality => 0, repeat => 'once');"""


def count_firings(case):
    client = case.start_cluster(site_count=1, replica_count=1, settings=SETTINGS).connect_client()
    client.apply_definitions(SCHEMA + "".join(map(RULE.format, range(900, 900 + RULE_COUNT))))
    sensor_count = 10 if case.is_control else 3300
    for mw in (2000.0, 1.0):
        now = datetime.now(UTC)
        client.publish_readings("flow", [(0, line, mw, now) for line in range(sensor_count)])
    time.sleep(1)
    firing_count = client.execute_sql("SELECT sum(firing_count) FROM firmdb_rules", criticality=15).rows[0][0]
    if firing_count != sensor_count * RULE_COUNT:
        raise PromiseBroken(f"{firing_count} of {sensor_count * RULE_COUNT} firings were logged")
    firings = []
    # The outcome of this transaction marks the end of the storm's.
    client.execute_sql("SELECT trigger_transaction(report_event(-1))", criticality=15)
    for outcome in client.follow_outcomes(start_sequence=0):
        if outcome.firing_reading is None:
            break
        is_shared = outcome.message.startswith(SKIP_PREFIX)
        rules = outcome.message.removeprefix(SKIP_PREFIX).split(", ") if is_shared else [outcome.rule]
        firings += [(outcome.firing_reading.key, rule) for rule in rules]
    expect_equal("firings in outcomes, and distinct ones", (len(firings), len(set(firings))), (firing_count,) * 2)


run_case(count_firings)
