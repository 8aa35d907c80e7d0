# A fraction that is added to sum(bigint) is truncated (open)

- **Found by:** The model tester of the fix of [parameter types](gateway_parameter_inferred_from_where_first.md)
- **How it showed:** With asyncpg, `sum(kwh) - $1 >= 9` is true for 2.5 and a sum of 11.
- **Cause:** The sum has the type bigint, so the parameter is described as one, and the driver truncates it.
- **Fix:** None.
- **Rejected:** Describing it as numeric, which the first fix did. Such a parameter passes through a double, and
  integers above 2^53 lost digits.
- **Tests:** `tests/repro/gateway_sum_truncates_added_parameter.py` is expected to fail.
- **Cost:** None.
