"""The episodes that a sensor's next sample would end do not get a trip refused.

    memory_disabled_rules_refuse_trip.py [missing]

Trigger:  that of memory_dropped_rules_refuse_trip, but the operator disables the rules instead of dropping them.
          With `missing`, the rules stay enabled, each sensor's last sample has a NaN, and 70 s pass.
Expected: the trip commits.
Got:      it is refused with limit_exceeded at every sample.
Control:  each sensor reports once more after the rules are disabled. With `missing`, no sample has a NaN.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case
from memory_dropped_rules_refuse_trip import BATCH_ROW_COUNT, RULE, RULE_COUNT, SCHEMA, SENSOR_COUNT, TABLE


def check_trip(case: Case) -> None:
    settings = f"[engine]\nrow_memory_limit_bytes = {64 << 20}\n"
    client = case.start_cluster(site_count=1, replica_count=1, settings=settings).connect_client()
    rules = "".join(map(RULE.format, range(RULE_COUNT)))
    client.apply_definitions(TABLE.format("flow") + TABLE.format("relay") + SCHEMA + rules)

    def publish_flows(mw: float = 1000.0) -> None:
        for first_id in range(0, SENSOR_COUNT, BATCH_ROW_COUNT):
            sensors = range(first_id, first_id + BATCH_ROW_COUNT)
            client.publish_readings("flow", [(0, sensor, mw, datetime.now(UTC)) for sensor in sensors])

    publish_flows()
    if "missing" in case.arguments:
        publish_flows(1000.0 if case.is_control else float("nan"))
        time.sleep(70)
    else:
        client.apply_definitions(
            "".join(f"ALTER TABLE flow DISABLE RULE level_{level};" for level in range(RULE_COUNT))
        )
        if case.is_control:
            publish_flows()
    for _ in range(100):
        client.publish_readings("relay", [(0, 1, 500.0, datetime.now(UTC))])
        time.sleep(0.1)
    expect_equal("commands", client.execute_sql("SELECT id FROM command").rows, [(1,)])


run_case(check_trip)
