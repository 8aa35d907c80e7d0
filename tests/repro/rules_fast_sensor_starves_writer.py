"""A transaction that reads a sensor and writes at another site commits, however fast the sensor is.

Trigger: no fault. Four threads publish one sensor without a pause, so samples arrive faster than a commit across sites.
Expected: every call commits, because its reading stays fresh for 5 s.
Got: each new sample fails the validation of the attempt, and the call aborts with `conflict` after 32 attempts.
Control: the threads publish another sensor.
"""

import sys
from pathlib import Path

from harness import run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from fast_sensor import count_outcomes

run_case(lambda case: count_outcomes(case, criticality=15))
