"""A storm of minor firings starves no trip on a slow node, although its values vary and also match a critical rule.

Trigger:  that of stress_ranked_storm_starves_trips. Each sample's value is random between the upper ten thresholds,
          so that consecutive samples of a sensor match different minor rules.
Expected: at least half of the trips commit, as in that script.
Got:      no sample counts as continuing the storm, so the trips overtake nothing.
Control:  the values are above all thresholds.
"""

import random

from harness import run_case
from stress_ranked_storm_starves_trips import check_trips


def check_varying_storm(case):
    min_mw = 929.5 if case.is_control else 920
    case.is_control = False
    return check_trips(case, lambda: random.uniform(min_mw, 930))


run_case(check_varying_storm)
