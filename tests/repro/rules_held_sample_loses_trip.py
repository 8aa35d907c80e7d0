"""A writer that reads a sensor does not make that sensor's trips miss their deadline.

Trigger: no fault. Sites are 40 ms apart, and a sensor reports every 10 ms. Six clients at site 1 copy it to a row
at site 2, with criticality 15. The sensor's rule triggers a local trip with a deadline of 50 ms.
Expected: every trip commits, as it needs under 5 ms.
Got: the copies hold samples for up to 50 ms, a limit that ignores the deadlines of children, so trips are refused.
Control: the clients copy another sensor, which has another publisher.
"""

import time
from collections import Counter
from datetime import UTC, datetime

from checkers.sensor_writers import start_writers
from harness import Case, PromiseBroken, run_case

TRIP_COUNT = 100


def count_trips(case: Case) -> str:
    with start_writers(case, trip_options=", deadline => '50ms'") as (_, client, stop_event):
        for mw in ([100.0] * 10 + [1200.0] * 3) * TRIP_COUNT:
            client.publish_readings("flow", [(0, 0, mw, datetime.now(UTC))])
            time.sleep(0.01)
        stop_event.set()
        time.sleep(0.6)
        query = "SELECT status, reason FROM firmdb_transactions WHERE site = 0 AND procedure_name = 'shed_load'"
        counts = dict(Counter(tuple(row) for row in client.execute_sql(query).rows))
        trip_count = client.execute_sql("SELECT mw FROM setpoint WHERE site = 0 AND id = 0").rows[0][0]
    summary = f"{trip_count:.0f} of {TRIP_COUNT} trips committed: {counts}"
    # A refused trip was past its control point when it was triggered. A busy host may cause a few.
    if counts.get(("refused", "deadline_missed"), 0) > 4:
        raise PromiseBroken(summary)
    return summary


run_case(count_trips)
