"""A storm of minor firings starves no trip on a slow node, although its sensors also match a critical rule.

Trigger:  that of stress_storm_starves_slow_node, with one replica and three busy processes on its CPU.
          Each sensor of the storm also satisfies a rule of criticality 15 whose pickup delay is a minute,
          so that it never fires.
Expected: at least half of the trips commit, as in that script.
Got:      every sample has the rank 15, so the trips overtake nothing, and wait behind the minor firings.
Control:  that rule has criticality 0.
"""

import re
from functools import partial

import stress_minor_firings_starve_readings as storm
from harness import PromiseBroken, run_case

RULE = """CREATE RULE sustained_overload AS ON UPDATE TO flow WHERE NEW.mw > 800 DO ALSO SELECT
    trigger_transaction(check_line(NEW.id), criticality => {}, pickup_delay => '1min');"""


def check_trips(case, draw_mw=lambda: 2000.0):
    case.start_cluster = partial(case.start_cluster, replica_count=1)
    storm.SCHEMA += RULE.format(0 if case.is_control else 15)
    case.is_control, case.arguments = False, ["30", *(case.arguments or ["3"])]
    try:
        summary = storm.run_storm(case, draw_mw)
    except PromiseBroken as error:
        # The share of accepted readings depends on the host's load, so only the trips are checked.
        summary = str(error)
    trip_count, fault_count = map(int, re.search(r"(\d+) of (\d+) critical", summary).groups())
    if trip_count < fault_count / 2:
        raise PromiseBroken(summary)
    return summary


if __name__ == "__main__":
    run_case(check_trips)
