# A recheck's guard saw its root's own write

- **Found by:** the model testers for the retry fixes and for the core.
- **How it showed:** A guard over several rows raised at each retry, so the failed child never ran.
- **Cause:** The guard added back the present amount instead of the committed one, and could not undo an assignment at all.
- **Fix:** It uses the committed writes. A root with children that overwrites a value of such a guard runs with exact reads, so its plan has the former row.
- **Tests:** `engine.*RetryTest.GuardOverSeveralRows*`, `engine.*GeneratedRetryTest`; scripts `rules_recheck_guard_adds_wrong_debit`, `rules_recheck_guard_sees_own_assignment`.
- **Cost:** Such a root reads its rows, which takes a round trip if they are remote.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
