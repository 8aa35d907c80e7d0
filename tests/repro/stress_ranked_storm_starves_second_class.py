"""A storm of criticality-0 firings starves no trip of criticality 14 on a slow node.

Trigger:  in simulated time, the storm's samples also match a rule of criticality 15 whose pickup delay has not passed.
          A sample of another table fires a trip of criticality 14.
Expected: the trip commits.
Got:      the storm's samples rank at 15, so the trip's waits until after its deadline.
Control:  the trip has criticality 15.
"""

from faults_outlast_reserved_time import run_engine_tests
from harness import Case, run_case


def check_trip(case: Case) -> None:
    name = "TripOvertakesAStormAfterTheCpusSlowDown" if case.is_control else "DISABLED_TripBelowThePendingRule*"
    run_engine_tests(case, f"RankedStormTest.{name}")


run_case(check_trip)
