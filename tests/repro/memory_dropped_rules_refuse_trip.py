"""The episodes of dropped rules do not get a trip refused.

Trigger:  row_memory_limit_bytes is 64 MiB. 7,000 sensors exceed the thresholds of 32 rules of the default criticality,
          and then stop reporting. An operator drops those rules. Then a relay fires a rule of criticality 7.
Expected: the trip commits.
Got:      it is refused with limit_exceeded at every sample, although no episode is open. A restart does not help.
Control:  each sensor reports once more after the rules are dropped.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SENSOR_COUNT = 7000
RULE_COUNT = 32
BATCH_ROW_COUNT = 50
TABLE = """CREATE TABLE {} (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');"""
SCHEMA = """
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE report_level() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE PROCEDURE trip_line(p_id int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, p_id); END $$;
CREATE RULE trip AS ON UPDATE TO relay WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(trip_line(NEW.id), criticality => 7);
"""
RULE = """CREATE RULE level_{0} AS ON UPDATE TO flow WHERE NEW.mw > {0}
DO ALSO SELECT trigger_transaction(report_level(), pickup_delay => '1min');"""


def check_trip(case: Case) -> None:
    settings = f"[engine]\nrow_memory_limit_bytes = {64 << 20}\n"
    client = case.start_cluster(site_count=1, replica_count=1, settings=settings).connect_client()
    rules = "".join(map(RULE.format, range(RULE_COUNT)))
    client.apply_definitions(TABLE.format("flow") + TABLE.format("relay") + SCHEMA + rules)

    def publish_flows() -> None:
        for first_id in range(0, SENSOR_COUNT, BATCH_ROW_COUNT):
            sensors = range(first_id, first_id + BATCH_ROW_COUNT)
            client.publish_readings("flow", [(0, sensor, 1000.0, datetime.now(UTC)) for sensor in sensors])

    publish_flows()
    client.apply_definitions("".join(f"DROP RULE level_{level} ON flow;" for level in range(RULE_COUNT)))
    if case.is_control:
        publish_flows()
    for _ in range(100):
        client.publish_readings("relay", [(0, 1, 500.0, datetime.now(UTC))])
        time.sleep(0.1)
    expect_equal("commands", client.execute_sql("SELECT id FROM command").rows, [(1,)])


if __name__ == "__main__":
    run_case(check_trip)
