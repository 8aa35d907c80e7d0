"""A node that is too slow to match the conditions of a storm's samples loses readings of their table.

Trigger:  in simulated time, 3,000 samples/s match 30 criticality-0 rules each, and each unit of work costs 130 us more.
Expected: the site accepts every reading, and commits each criticality-15 trip.
Got:      most readings of that table are not stored, and followers start elections. The trips commit.
Control:  50 us longer.
"""

from faults_outlast_reserved_time import run_engine_tests
from harness import Case, run_case


def check_storm(case: Case) -> None:
    name = "Repeats" if case.is_control else "DISABLED_NodeThatCannotMatchAllSamples"
    run_engine_tests(case, f"StarvedStormTest.{name}*")


run_case(check_storm)
