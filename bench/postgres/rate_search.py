"""Finds the highest rate that a system sustains."""

import math
from collections.abc import Callable

MIN_RATE = 50
RESOLUTION = 1.06
# One stall of the machine would otherwise cap the result of the whole search.
MAX_RUNS_PER_RATE = 2


def find_highest_rate(is_sustained: Callable[[int], bool], first_rate: int, max_rate: int) -> int:
    """Doubles or halves `first_rate`, then bisects until the bounds are within RESOLUTION.

    Returns a rate that passed, or 0 if none down to MIN_RATE did.
    """
    passed_rate, failed_rate = 0, math.inf
    rate = first_rate
    while rate >= MIN_RATE and passed_rate < max_rate and failed_rate > passed_rate * RESOLUTION:
        if any(is_sustained(rate) for _ in range(MAX_RUNS_PER_RATE)):
            passed_rate = rate
        else:
            failed_rate = rate
        if failed_rate == math.inf:
            rate = min(2 * rate, max_rate)
        elif passed_rate == 0:
            rate //= 2
        else:
            rate = round(math.sqrt(passed_rate * failed_rate))
    return passed_rate
