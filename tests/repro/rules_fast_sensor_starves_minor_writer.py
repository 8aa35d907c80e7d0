"""A transaction that reads a fast sensor and writes at another site commits, although a rule is more critical.

Trigger: no fault. Four threads publish one sensor without a pause. The calls have criticality 5, and a rule has 15.
Expected: every call commits, because its reading stays fresh for 5 s.
Got: the calls may not delay samples, so some abort with `conflict`.
Control: the threads publish another sensor.
"""

import sys
from pathlib import Path

from harness import run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from fast_sensor import count_outcomes

RULE = """CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(copy_flow(), criticality => 15);"""

run_case(lambda case: count_outcomes(case, criticality=5, rules=RULE))
