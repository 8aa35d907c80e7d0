"""A storm of criticality-0 firings starves the readings and the trips of a site that lacks CPU time.

Trigger: that of stress_minor_firings_starve_readings, while each node shares one CPU with two busy processes.
Expected: the site stores the readings and commits the criticality-15 trips.
Got: each sample still costs one firing and an evaluation of all its rules, and the trips wait behind those samples.
Control: the same CPUs, and sensors that stay below the thresholds.
"""

from harness import run_case
from stress_minor_firings_starve_readings import run_storm


def check_slow_nodes(case):
    case.arguments = ["30", "2"]
    return run_storm(case)


run_case(check_slow_nodes)
