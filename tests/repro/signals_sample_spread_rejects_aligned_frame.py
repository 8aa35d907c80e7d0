"""docs/sql.md: max_sample_spread "bounds the difference between the sample times of the readings used".

Trigger: no fault. A procedure with a max_sample_spread of 10 ms reads history. Two buses report 50 times a second.
First it reads one frame of both, while the stream of bus 2 is 100 ms behind but has that frame. Then it reads two
samples that are 1 s apart, while both streams are level.
Expected: the first call commits, and the second aborts with `stale_reading`.
Got: the reverse. The bound applies to the sensors' latest samples, which the procedure has not used.
Control: the streams are level for the first call, and the second is omitted.
"""

from datetime import timedelta

from checkers.signals_support import get_time
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE bus_angle (site integer, bus integer, degrees float8, sampled_at timestamptz, PRIMARY KEY (site, bus))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s', history = '30s');
CREATE PROCEDURE compare_angles(p_first timestamptz, p_second timestamptz, OUT difference float8)
LANGUAGE plpgsql SET max_sample_spread = '10ms' AS $$ BEGIN
    difference := (SELECT degrees FROM bus_angle_history WHERE site = 0 AND bus = 1 AND sampled_at = p_first)
        - (SELECT degrees FROM bus_angle_history WHERE site = 0 AND bus = 2 AND sampled_at = p_second);
END $$;
"""
FRAME_COUNT = 60


def check_spread(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    start_time = get_time() - timedelta(seconds=2)
    frames = [start_time + timedelta(milliseconds=20 * index) for index in range(FRAME_COUNT)]

    def publish_frames(bus: int, times: list) -> None:
        client.publish_readings("bus_angle", [(0, bus, 10.0, sampled_at) for sampled_at in times])

    def compare_angles(first_index: int, second_index: int) -> str:
        try:
            client.call_procedure("compare_angles", [frames[first_index], frames[second_index], None], timeout=1)
        except case.firmdb.StaleReadingError:
            return "stale_reading"
        return "committed"

    publish_frames(1, frames)
    publish_frames(2, frames if case.is_control else frames[:-5])
    aligned_result = compare_angles(50, 50)
    if case.is_control:
        expect_equal("one frame", aligned_result, "committed")
        return
    publish_frames(2, frames[-5:])
    results = (aligned_result, compare_angles(50, 0))
    expect_equal("one frame; samples 1 s apart", results, ("committed", "stale_reading"))


run_case(check_spread)
