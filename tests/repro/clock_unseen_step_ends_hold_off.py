"""A hold-off lasts its duration, also if the clocks step forward while its site is down.

Trigger:  a rule acts at site 1 and starts a hold-off of 30 minutes. The site stops, and starts with its clock an hour
          ahead.
Expected: the next overload is held off.
Got:      the rule acts again.
Control:  the clock does not step.
"""

from checkers.unseen_step import check_hold_off
from harness import run_case

run_case(lambda case: check_hold_off(case, site_count=3))
