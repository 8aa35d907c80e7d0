"""A connected client gets committed, aborted or refused, also while it reads a large result.

Trigger: no fault. Over a 20 Mbit/s link, a client reads a result of 2 MB. Meanwhile it calls a procedure that checks
300 readings and writes one row, with a 300 ms timeout. Both have the default criticality.
Expected: committed, in about 15 ms.
Got: outcome_unknown although it has committed: an answer of over 4,096 bytes waits behind the result.
Control: the procedure checks 10 readings.
"""

from checkers.large_result import check_calls
from harness import run_case

run_case(
    lambda case: check_calls(
        case, sensor_count=300, line_count=10 if case.is_control else 300, read_criticality=0, call_criticality=0
    )
)
