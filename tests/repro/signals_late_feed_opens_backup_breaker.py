"""examples/schemes/breaker_failure.sql: the backup breakers open "if the line still carries power 150 ms after the
fault's first sample".

Trigger: no fault. The shipped scheme runs unchanged. The line's samples arrive 200 ms after their timestamps, within a
valid_for of 2 s. A fault is cleared after 60 ms, so every later sample has 0 MW.
Expected: only the line's breaker opens.
Got: the backup breakers open too. The step runs at the event time plus 150 ms, and reads the newest sample that has
arrived, which is from before the clearing. Any lag above 90 ms does that.
Control: the samples arrive at once.
"""

import time
from datetime import timedelta

from checkers.signals_support import get_time, load_scheme
from harness import Case, PromiseBroken, run_case

SAMPLE_PERIOD = timedelta(milliseconds=20)
FAULT_FRAME_INDEX = 25


def check_backup(case: Case) -> str:
    client = case.start_cluster(site_count=3, replica_count=1).connect_client()
    load_scheme(client, "breaker_failure.sql")
    lag = timedelta(milliseconds=0 if case.is_control else 200)

    def run_fault(fault_frame_count: int) -> list[tuple[bool, bool]]:
        client.execute_sql("UPDATE breaker SET is_open = false, is_backup_open = false WHERE site = 0 AND line = 1")
        start_time = get_time()
        for frame_index in range(FAULT_FRAME_INDEX + 75):
            sampled_at = start_time + frame_index * SAMPLE_PERIOD
            time.sleep(max(0.0, (sampled_at + lag - get_time()).total_seconds()))
            fault_index = frame_index - FAULT_FRAME_INDEX
            mw = 800.0 if fault_index < 0 else 4000.0 if fault_index < fault_frame_count else 0.0
            client.queue_readings("tie_flow", [(0, 1, mw, sampled_at)])
        client.flush_readings()
        return client.execute_sql("SELECT is_open, is_backup_open FROM breaker WHERE site = 0 AND line = 1").rows

    cleared_state, failed_state = run_fault(3), run_fault(50)
    summary = f"(is_open, is_backup_open) is {cleared_state} after a fault of 60 ms, and {failed_state} after 1 s"
    if (cleared_state, failed_state) != ([(True, False)], [(True, True)]):
        raise PromiseBroken(summary)
    return summary


run_case(check_backup)
