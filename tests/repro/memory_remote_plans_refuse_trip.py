"""The retry plans of minor firings that run at another site do not get a more critical trip refused.

Trigger:  in simulated time, 400 sensors fire a criticality-0 action with `site => 1` in one publish. Each writes, and
          triggers a child with an argument of 200 KB. Then a sample fires a rule of criticality 2.
Expected: the trip commits.
Got:      the returned plans exceed the episodes' whole budget, and the trip is refused with limit_exceeded.
Control:  the actions run at their sensors' site.
"""

from faults_outlast_reserved_time import run_engine_tests
from harness import Case, run_case


def check_trip(case: Case) -> None:
    name = "RetryPlansOfSimultaneousFirings" if case.is_control else "DISABLED_RetryPlansFromAnotherHome"
    run_engine_tests(case, f"MemoryLimitTest.{name}*")


run_case(check_trip)
