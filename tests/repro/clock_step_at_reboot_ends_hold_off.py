"""A hold-off ends early if the clocks step forward while the machines of its site reboot.

Trigger:  a rule starts a hold-off of 30 minutes. The only site stops, and starts after a reboot with its clock an hour
          ahead.
Expected: the next overload is held off.
Got:      the rule acts again. To the site, that is a downtime of an hour.
Control:  the clock does not step.
"""

from checkers.reboot import replace_boot_id
from checkers.unseen_step import check_hold_off
from harness import run_case

run_case(lambda case: check_hold_off(case, site_count=1, on_stop=replace_boot_id()))
