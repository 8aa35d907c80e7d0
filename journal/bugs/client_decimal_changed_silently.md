# A `Decimal` was stored as another number

- **Found by:** the model tester for the clients.
- **How it showed:** `1e400` became Infinity, `1e-400` became 0, and `9007199254740993.9` lost its fraction in a
  `bigint`.
- **Cause:** The conversion through `float` or `int` was not checked.
- **Fix:** Overflow and underflow raise `OverflowError`. A number whose fraction a double would lose is sent as
  text, which the site parses as the type of the parameter.
- **Rejected:** Raising for a lost fraction: in a `double precision` column that is ordinary rounding.
- **Tests:** `interfaces.python_robustness` (`test_decimal_is_not_stored_as_another_number`); script
  `client_decimal_changed_silently`.
- **Cost:** None.
