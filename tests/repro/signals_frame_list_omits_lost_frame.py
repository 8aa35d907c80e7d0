"""docs/signals.md, History: `=` or `IN` on the time column names frames, which each selected sensor must have.

Trigger: no fault. A query sums two tie lines in two frames, of which line 2 has lost one. It names the frames with
`sampled_at IN (SELECT ...)`, or with an array and `= ANY`. Either is rejected without a lower bound, so the user adds
the one that the error proposes.
Expected: `stale_reading`, as for `sampled_at IN ($1, $2)`, or the statement is rejected.
Got: both commit with 1,500 MW instead of 2,000 MW. They are plain filters, so they do not wait for a late frame either.
Control: no frame is lost.
"""

from checkers.signals_support import run_feed
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE tie_flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s', history = '30s');
"""
QUERY = """
SELECT sum(mw) FROM tie_flow_history
WHERE site = 0 AND line IN (1, 2) AND sampled_at >= now() - interval '20s' AND sampled_at {}
"""
CONDITIONS = ("IN ($1, $2)", "IN (SELECT unnest($1::timestamptz[]))", "= ANY ($1::timestamptz[])")
LOST_FRAME_INDEX = 5


def check_frames(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    frame_times = []

    def make_rows(sampled_at, frame_index):
        frame_times.append(sampled_at)
        is_lost = frame_index == LOST_FRAME_INDEX and not case.is_control
        return [(0, line, 500.0, sampled_at) for line in ((1,) if is_lost else (1, 2))]

    run_feed(client, "tie_flow", make_rows, 2, 0.02)
    frames = frame_times[LOST_FRAME_INDEX : LOST_FRAME_INDEX + 2]
    results = {}
    for condition in CONDITIONS:
        try:
            parameters = [frames] if "$2" not in condition else frames
            results[condition] = client.execute_sql(QUERY.format(condition), parameters).rows[0][0]
        except (case.firmdb.StaleReadingError, case.firmdb.InvalidRequestError) as error:
            results[condition] = error.reason
    has_wrong_sum = any(isinstance(result, float) and result != 2000.0 for result in results.values())
    if has_wrong_sum or results[CONDITIONS[0]] != (2000.0 if case.is_control else "stale_reading"):
        raise PromiseBroken(f"sum(mw) by condition: {results}")
    return f"sum(mw) by condition: {results}"


run_case(check_frames)
