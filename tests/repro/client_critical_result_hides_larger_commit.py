"""A connected client gets committed, aborted or refused, also while it reads a more critical large result.

Trigger: no fault. Over a 20 Mbit/s link, a client reads a result of 2 MB. Meanwhile it calls a procedure that checks
1,500 readings and writes one row, with a 300 ms timeout. The read has criticality 10, and the call 8.
Expected: committed.
Got: outcome_unknown although it has committed: an answer of over 32 KiB waits behind the result.
Control: the read has criticality 5.
"""

from checkers.large_result import check_calls
from harness import run_case

run_case(
    lambda case: check_calls(
        case, sensor_count=1500, line_count=1500, read_criticality=5 if case.is_control else 10, call_criticality=8
    )
)
