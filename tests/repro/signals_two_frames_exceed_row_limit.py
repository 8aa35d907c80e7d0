"""docs/signals.md, History: `IN` on the time column selects frames, and a query may read 20,000 rows at one site.

Trigger: no fault. A check compares two frames, 3 s apart, of 200 buses that report 50 times a second. That is 400 rows.
Expected: it returns them.
Got: `limit_exceeded`. The site sends every sample between the first and the last frame, and home filters them.
Control: the two frames are consecutive.
"""

from datetime import timedelta

from checkers.signals_support import get_time
from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = """
CREATE TABLE bus_voltage (site integer, bus integer, kv float8, sampled_at timestamptz, PRIMARY KEY (site, bus))
    WITH (site_column = site, time_column = sampled_at, valid_for = '60s', history = '60s');
"""
QUERY = "SELECT count(*) FROM bus_voltage_history WHERE site = 0 AND sampled_at IN ($1, $2)"
BUS_COUNT = 200
FRAME_COUNT = 151


def check_frames(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    start_time = get_time() - timedelta(seconds=4)
    frame_times = [start_time + timedelta(milliseconds=20 * index) for index in range(FRAME_COUNT)]
    for sampled_at in frame_times:
        client.publish_readings("bus_voltage", [(0, bus, 230.0, sampled_at) for bus in range(BUS_COUNT)])
    try:
        rows = client.execute_sql(QUERY, [frame_times[-2 if case.is_control else 0], frame_times[-1]]).rows
    except case.firmdb.AbortedError as error:
        raise PromiseBroken(f"a query of {2 * BUS_COUNT} rows aborted with {error.reason}: {error}") from error
    expect_equal("rows of two frames", rows, [(2 * BUS_COUNT,)])


run_case(check_frames)
