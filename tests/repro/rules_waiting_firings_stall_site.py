"""Criticality-0 firings that wait for their sensors' earlier firings stall the site's leaders.

Promised: such a rule only loses some of its own firings.
Trigger: no fault. A rule of criticality 0 stores each change of 200 sensors at 50 Hz, with the
documented `repeat => '1us'` and valid_for = '10s'. An operator's block has read its target table.
With the argument `expiry`, the rule is an expiry rule instead, and the sensors fall silent.
Expected: the minor firings wait or are refused; criticality-15 calls on another table commit.
Got: each sensor's 256 waiting firings are compared pairwise in one poll. Leaders stall and are
replaced, and critical calls end as outcome_unknown or are refused.
Control: the block reads nothing (or the expiry rule repeats every 500 ms).
"""

import contextlib
import json
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SENSOR_COUNT, RUN_SECONDS, MAX_FAILURE_COUNT = 200, 16, 7
DEFINITIONS = """
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz,
                   PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '%s');
CREATE TABLE breaker (site integer PRIMARY KEY, trips bigint) WITH (site_column = site);
CREATE TABLE display (site integer, id integer, mw float8, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET trips = trips + 1 WHERE site IN (0, 1); END $$;
CREATE PROCEDURE store_value(sensor_id integer, new_mw float8) LANGUAGE plpgsql AS $$
BEGIN UPDATE display SET mw = new_mw WHERE site = 1 AND id = sensor_id; END $$;
"""
CHANGE_RULE = """CREATE RULE store AS ON UPDATE TO flow WHERE NEW.mw <> OLD.mw DO ALSO
SELECT trigger_transaction(store_value(NEW.id, NEW.mw), criticality => 0, repeat => '1us')"""
EXPIRY_RULE = """CREATE RULE store AS ON DELETE TO flow DO ALSO
SELECT trigger_transaction(store_value(OLD.id, NULL), criticality => 0, repeat => '%s')"""


def count_answers(case: Case) -> str:
    is_expiry = "expiry" in case.arguments
    cluster = case.start_cluster()
    client, feed = cluster.connect_client(), cluster.connect_client(request_timeout=2)
    expiry_rule = EXPIRY_RULE % ("500ms" if case.is_control else "1us")
    client.apply_definitions(
        DEFINITIONS % ("500ms" if is_expiry else "10s") + (expiry_rule if is_expiry else CHANGE_RULE)
    )
    client.execute_sql("INSERT INTO breaker VALUES (0, 0), (1, 0)")
    client.execute_sql("INSERT INTO display VALUES " + ", ".join(f"(1, {index}, 0)" for index in range(SENSOR_COUNT)))
    block = cluster.connect_client(site=1).begin_transaction(timeout=30, criticality=5)
    if not case.is_control and not is_expiry:
        block.execute_sql("SELECT count(*) FROM display WHERE site = 1")
    end_time = time.monotonic() + RUN_SECONDS

    def publish_samples() -> None:
        while (now := time.monotonic()) < end_time:
            with contextlib.suppress(case.firmdb.PublishError):
                feed.publish_readings("flow", [(0, index, now, datetime.now(UTC)) for index in range(SENSOR_COUNT)])
            if is_expiry:
                return
            time.sleep(max(now + 0.02 - time.monotonic(), 0))

    publisher = threading.Thread(target=publish_samples)
    publisher.start()
    counts: Counter[str] = Counter()
    while time.monotonic() < end_time:
        try:
            client.call_procedure("trip", timeout=0.3, criticality=15)
            counts["committed"] += 1
        except case.firmdb.Error as error:
            counts[type(error).__name__] += 1
        time.sleep(0.02)
    publisher.join()
    nodes = json.loads(cluster.run_command("status", "--json").stdout)["nodes"]
    summary = f"critical calls: {dict(counts)}; terms: {[node.get('term') for node in nodes]}"
    if counts.total() - counts["committed"] > MAX_FAILURE_COUNT:
        raise PromiseBroken(summary)
    return summary


run_case(count_answers)
