"""examples/schemes/rate_of_change.sql sheds if the frequency falls by over 1 Hz/s "by a least-squares fit of the last
250 ms". The window's behavior here is documented, but it sheds load at a steady frequency.

Trigger: no fault of a node. The shipped scheme runs unchanged, at 60 frames a second. The frequency is 60 Hz, with a
noise of +-10 mHz. The sensor loses 0.3 s of frames, which is far less than its valid_for of 2 s.
Expected: no load is shed, and a later fall of 2 Hz/s sheds once.
Got: at the second frame after the gap, the window counts as full with two samples. Their slope is -1.2 Hz/s, and sheds.
Control: no frame is lost.
"""

import time
from datetime import timedelta

from checkers.signals_support import get_time, load_scheme
from harness import Case, PromiseBroken, expect_equal, run_case

SAMPLE_PERIOD = timedelta(microseconds=16_667)
LOST_FRAME_INDEXES = range(60, 78)
FALL_FRAME_INDEX = 150


def check_shedding(case: Case) -> None:
    client = case.start_cluster(site_count=3, replica_count=1).connect_client()
    load_scheme(client, "rate_of_change.sql")
    start_time = get_time()

    def publish_frames(frame_indexes: range) -> int:
        """Returns shed_mw."""
        for frame_index in frame_indexes:
            sampled_at = start_time + frame_index * SAMPLE_PERIOD
            time.sleep(max(0.0, (sampled_at - get_time()).total_seconds()))
            hz = 60 + (-0.01 if frame_index % 2 else 0.01) - 2 * max(0, frame_index - FALL_FRAME_INDEX) / 60
            if case.is_control or frame_index not in LOST_FRAME_INDEXES:
                client.publish_readings("bus_frequency", [(0, 1, hz, sampled_at)])
        time.sleep(0.1)
        return client.execute_sql("SELECT shed_mw FROM load_relief WHERE site = 0").rows[0][0]

    if shed_mw := publish_frames(range(FALL_FRAME_INDEX)):
        raise PromiseBroken(f"{shed_mw} MW were shed at a steady 60 Hz")
    expect_equal("shed_mw after the fall", publish_frames(range(FALL_FRAME_INDEX, FALL_FRAME_INDEX + 40)), 50)


run_case(check_shedding)
