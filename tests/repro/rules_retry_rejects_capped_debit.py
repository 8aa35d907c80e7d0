"""A failed child is retried when an overload grows, also if its parent's debit has a cap or a dead band.

See rules_retry_rejects_unproven_debit.py.
"""

from harness import run_case
from rules_retry_rejects_unproven_debit import check_retry

VARIANTS = {"cap": "CASE WHEN v_mw > 100 THEN 100 ELSE v_mw END", "dead_band": "greatest(abs(v_mw) - 10, 0)"}

run_case(lambda case: check_retry(case, VARIANTS))
