"""A storm of criticality-0 firings that admission does not refuse starves no reading and no trip.

Trigger: as in stress_minor_firings_starve_readings.py, 3,300 sensors at 5 Hz exceed 30 rules of criticality 0, but the
rules have `site => 1` (`remote`, the default), an argument that fails (`error`), a short deadline (`deadline`), or are
expiry rules of sensors that all fall silent after their first sample (`expiry`).
Expected: the site stores the readings and commits the criticality-15 trips of another sensor.
Got: only a refusal with `overload` at this site starts the skipping, so the readings wait behind the firings.
Control: the rules have the default deadline and site.
"""

import contextlib
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from harness import PromiseBroken, run_case
from stress_minor_firings_starve_readings import PERIOD, SCHEMA, SENSOR_COUNT, SENSORS_PER_FEED, STORM_SECONDS

MINOR_RULE = """CREATE RULE level{0} AS ON UPDATE TO flow WHERE NEW.mw > {0} DO ALSO SELECT
    trigger_transaction({1}, criticality => 0);"""
ACTIONS = {
    "plain": "check_line(NEW.id)",
    "deadline": "check_line(NEW.id), deadline => '10ms'",
    "remote": "check_line(NEW.id), site => 1",
    "expiry": "check_line(OLD.id)",
    "error": "check_line(NEW.id / NEW.site)",
}


def check_promise(case):
    action = ACTIONS["plain" if case.is_control else (case.arguments or ["remote"])[0]]
    cluster = case.start_cluster(site_count=2, replica_count=1)
    client = cluster.connect_client()
    rule_count = int(case.arguments[1]) if len(case.arguments) > 1 else 30
    is_expiry = action == ACTIONS["expiry"]
    rule = MINOR_RULE.replace("UPDATE", "DELETE").replace("NEW", "OLD") if is_expiry else MINOR_RULE
    client.apply_definitions(SCHEMA + "".join(rule.format(900 + index, action) for index in range(rule_count)))
    feeds = {first_id: cluster.connect_client() for first_id in range(0, SENSOR_COUNT, SENSORS_PER_FEED)}
    counts, start_time = Counter(), time.monotonic() + 1

    def run_feed(first_id):
        due_time = start_time + PERIOD * first_id / SENSOR_COUNT
        while due_time < start_time + STORM_SECONDS:
            time.sleep(max(0, due_time - time.monotonic()))
            now, mw = datetime.now(UTC), 2000.0
            try:
                result = feeds[first_id].publish_readings(
                    "flow", [(0, first_id + offset, mw, now) for offset in range(SENSORS_PER_FEED)]
                )
            except case.firmdb.PublishError as error:
                result = error.result
            counts[first_id, "sent"] += SENSORS_PER_FEED
            counts[first_id, "accepted"] += result.accepted_count
            due_time = max(due_time + (STORM_SECONDS if is_expiry else PERIOD), time.monotonic())

    threads = [threading.Thread(target=run_feed, args=(first_id,)) for first_id in feeds]
    for thread in threads:
        thread.start()
    time.sleep(1.5)
    fault_count = 0
    while time.monotonic() < start_time + STORM_SECONDS - 1:
        fault_count += 1
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings("relay", [(0, fault_count, 900.0, datetime.now(UTC))])
        time.sleep(0.1)
    for thread in threads:
        thread.join()
    cluster.wait_until_healthy()
    trip_count = client.execute_sql("SELECT count(*) FROM trip WHERE site = 0", timeout=30, criticality=15).rows[0][0]
    accepted_share = sum(counts[key, "accepted"] for key in feeds) / sum(counts[key, "sent"] for key in feeds)
    summary = f"{accepted_share:.0%} of the readings accepted; {trip_count} of {fault_count} critical trips committed"
    if accepted_share < 0.5 or trip_count < fault_count / 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_promise)
