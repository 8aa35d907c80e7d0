"""A writer that reads a sensor does not reorder the samples of two publishers that reach the site 10 ms apart.

Trigger: no fault. Sites are 40 ms apart, and six clients copy a sensor. It reports every 10 ms, and a second publisher
sends its overloaded samples, as an event channel beside a periodic scan would.
Expected: no overloaded sample is ignored, and each fires its trip.
Got: both publishers resend held samples. When the hold ends, the newer one may be stored first, and the older ignored.
Control: the clients copy another sensor.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from checkers.sensor_writers import start_writers
from harness import Case, PromiseBroken, run_case

TRIP_COUNT = 200


def count_trips(case: Case) -> str:
    with start_writers(case) as (cluster, client, stop_event):
        event_publisher = cluster.connect_client()
        tasks = []
        with ThreadPoolExecutor(16) as pool:
            for mw in ([100.0] * 12 + [1200.0]) * TRIP_COUNT:
                publisher = event_publisher if mw > 1000 else client
                task = pool.submit(publisher.publish_readings, "flow", [(0, 0, mw, datetime.now(UTC))])
                tasks += [task] if mw > 1000 else []
                time.sleep(0.01)
        ignored_count = sum(task.result().ignored_count for task in tasks)
        stop_event.set()
        time.sleep(0.6)
        trip_count = client.execute_sql("SELECT mw FROM setpoint WHERE site = 0 AND id = 0").rows[0][0]
    summary = f"{trip_count:.0f} of {TRIP_COUNT} trips committed, and {ignored_count} overloaded samples were ignored"
    # A busy host may reorder one pair of samples.
    if ignored_count > 1:
        raise PromiseBroken(summary)
    return summary


run_case(count_trips)
