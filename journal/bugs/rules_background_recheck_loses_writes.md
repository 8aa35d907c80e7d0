# A recheck that ran in the background lost its writes

- **Found by:** the model tester for the core.
- **How it showed:** An action over 2,000 rows retried its child with expired arguments or a dropped key, never retried it, or committed twice.
- **Cause:** The undo writes replaced the run's writes whenever the transaction was scheduled, also after its background run had finished.
- **Fix:** They are set only before a run.
- **Tests:** `engine.*GeneratedRetryTest`; scripts `rules_background_recheck_loses_writes`, `rules_background_probe_repeats_action`.
- **Cost:** None.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
