"""docs/signals.md, History: `=` on the time column, "also in a join", is a frame, which each selected sensor must have.

Trigger: no fault. A query takes the largest angle difference of two buses over a closed range of frames, by a join on
sampled_at. Both streams are in the same range. Bus 2 has a NaN in the one frame in which bus 1 swings to 50 degrees.
Expected: `stale_reading`, whichever bus is first in FROM.
Got: with bus 2 first, the query commits with 10 degrees. With bus 1 first, it aborts. Only the table that the planner
joins second is checked for frames.
Control: no frame has a NaN, and both orders return 50.
"""

import math

from checkers.signals_support import run_feed
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE bus_angle (site integer, bus integer, degrees float8, sampled_at timestamptz, PRIMARY KEY (site, bus))
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s', history = '30s');
"""
QUERY = """
SELECT max(a.degrees - b.degrees) FROM bus_angle_history {} JOIN bus_angle_history {} USING (sampled_at)
WHERE a.site = 0 AND a.bus = 1 AND b.site = 0 AND b.bus = 2
    AND a.sampled_at BETWEEN $1 AND $2 AND b.sampled_at BETWEEN $1 AND $2
"""
SWING_FRAME_INDEX = 10


def check_join(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    frame_times = []

    def make_rows(sampled_at, frame_index):
        frame_times.append(sampled_at)
        is_swing = frame_index == SWING_FRAME_INDEX
        return [
            (0, 1, 50.0 if is_swing else 10.0, sampled_at),
            (0, 2, math.nan if is_swing and not case.is_control else 0.0, sampled_at),
        ]

    run_feed(client, "bus_angle", make_rows, 2, 0.02)
    assert len(frame_times) > SWING_FRAME_INDEX + 1
    results = {}
    for aliases in ("ab", "ba"):
        try:
            results[aliases] = client.execute_sql(QUERY.format(*aliases), [frame_times[0], frame_times[-1]]).rows[0][0]
        except case.firmdb.StaleReadingError:
            results[aliases] = "stale_reading"
    if set(results.values()) != {50.0 if case.is_control else "stale_reading"}:
        raise PromiseBroken(f"results by the order of FROM: {results}")
    return f"results by the order of FROM: {results}"


run_case(check_join)
