"""A storming sensor's new trip overtakes the storm, although its sample also matches a more critical rule.

Trigger:  one node that shares its CPU with 3 busy processes. 3,300 sensors at 5 Hz exceed 30 thresholds of
          criticality 0, and that of a rule of criticality 15 whose pickup delay of 1 min has not passed. Every 100 ms
          another of 60 further such sensors also exceeds the threshold of a trip, and stays there. The trip has
          criticality 15 for even lines, and 14 for odd ones.
Expected: at least half as many odd lines trip as even ones.
Got:      an odd line's sample has unchanged top matches, so it ranks with the storm, and expires in the backlog.
Control:  all trips have criticality 15.
"""

import contextlib
import threading
import time
from datetime import UTC, datetime

import stress_minor_firings_starve_readings as storm
from harness import PromiseBroken, run_case

RULES = """CREATE RULE sustained_overload AS ON UPDATE TO flow WHERE NEW.mw > 800 DO ALSO SELECT
    trigger_transaction(check_line(NEW.id), criticality => 15, pickup_delay => '1min');
CREATE RULE severe_overload AS ON UPDATE TO flow WHERE NEW.mw > 3000 DO ALSO SELECT
    trigger_transaction(open_breaker(NEW.id), criticality => CASE WHEN NEW.id % 2 = 0 THEN 15 ELSE {} END,
                        deadline => '300ms');"""
TRIP_COUNT = 60


def check_trips(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    minor_rules = "".join(storm.MINOR_RULE.format(900 + index) for index in range(30))
    client.apply_definitions(storm.SCHEMA + minor_rules + RULES.format(15 if case.is_control else 14))
    feeds = {first_id: cluster.connect_client() for first_id in range(1000, 4300, 110)}
    line_feeds = [cluster.connect_client() for _ in range(6)]
    storm.limit_cpu_time(cluster, int(case.arguments[0]) if case.arguments else 3)
    start_time = time.monotonic() + 1
    end_time = start_time + 10

    def run_feed(feed, sensors, offset_seconds, get_mw):
        due_time = start_time + offset_seconds
        while due_time < end_time:
            time.sleep(max(0, due_time - time.monotonic()))
            now = datetime.now(UTC)
            with contextlib.suppress(case.firmdb.PublishError):
                feed.publish_readings("flow", [(0, sensor, get_mw(sensor), now) for sensor in sensors])
            due_time = max(due_time + 0.2, time.monotonic())

    def get_line_mw(line):
        return 4000.0 if time.monotonic() > start_time + 3 + line / 10 else 2000.0

    arguments = [(feed, range(first, first + 110), first / 16500, lambda _: 2000.0) for first, feed in feeds.items()]
    arguments += [(feed, range(index, TRIP_COUNT, 6), index / 30, get_line_mw) for index, feed in enumerate(line_feeds)]
    threads = [threading.Thread(target=run_feed, args=argument) for argument in arguments]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    time.sleep(1)
    lines = [row[0] for row in client.execute_sql("SELECT id FROM trip", timeout=30, criticality=15).rows]
    odd_count = sum(line % 2 for line in lines)
    even_count = len(lines) - odd_count
    summary = f"of {TRIP_COUNT // 2} each, {even_count} even and {odd_count} odd lines tripped"
    assert even_count >= 10, f"the node was too slow for any trip: {summary}"
    if odd_count < even_count / 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_trips)
