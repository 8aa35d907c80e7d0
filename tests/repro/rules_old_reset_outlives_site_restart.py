"""A sensor's firings take effect in the order of its samples.

Trigger: a reset runs at site 2 and waits for a fresh voltage. Site 2 is cut off, and the sensor's next sample fires
a trip at site 1. All nodes of site 1 restart. Site 2 then regains its link to site 1 before site 0 does.
Expected: the breaker ends open.
Got: the older reset commits after the trip and closes the breaker.
Control: no link is cut.
"""

from checkers.old_reset import check_order
from harness import run_case

run_case(lambda case: check_order(case, restarts_site=True))
