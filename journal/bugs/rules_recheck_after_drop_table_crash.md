# A retry after DROP TABLE killed each leader in turn

- **Found by:** the model tester for the last retry fixes.
- **How it showed:** A table that an episode's root had updated was dropped while a child awaited its retry. Each
  leader died of SIGSEGV, also after a restart.
- **Cause:** The recheck began with undo writes for a table that its catalog lacked.
- **Fix:** `find_committed_root` leaves those out.
- **Tests:** `engine.RetryTest.RecheckSurvivesTheReplacementOfATableThatItsRootWrote`; script
  `rules_recheck_after_drop_table_crash`.
- **Cost:** None.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
