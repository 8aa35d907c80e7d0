# An overflow inside a guard raises no error (open)

- **Found by:** a model that read the manual and the journal for documented limits.
- **How it showed:** `used * 2 >= lim` commits with `used` at 2,000,000,000, where PostgreSQL reports an overflow. The result is
  that of exact arithmetic, and every stored value is checked.
- **Cause:** A site evaluates a guard as one sum of 128 bits, without its intermediate results.
- **Fix:** None yet. Giving every symbolic operator the two range guards that speculative ones have makes the script pass. But
  `SET kw = kw - n` with a `CHECK` then has three guards for each row instead of one, an update of a column that its rule ignores
  gains guards, and four tests of those costs fail. A cheaper fix would guard only a procedure's own conditions, and omit a bound
  that the comparison or the stored value implies. In a write template that depends on the sign of an argument.
- **Tests:**  `tests/repro/sql_guard_hides_overflow.py`.
- **Cost:** None.
