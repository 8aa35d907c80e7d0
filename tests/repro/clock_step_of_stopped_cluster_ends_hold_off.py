"""A hold-off ends early if the clocks step forward while no node of the cluster runs.

Trigger:  a rule starts a hold-off of 30 minutes. The only site stops, and starts on the same machine, without a reboot,
          with its clock an hour ahead.
Expected: the next overload is held off, because the machine's monotonic clock shows the step.
Got:      the rule acts again.
Control:  the clock does not step.
"""

from checkers.unseen_step import check_hold_off
from harness import run_case

run_case(lambda case: check_hold_off(case, site_count=1))
