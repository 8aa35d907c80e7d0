# A history was silently partial after a restore or a recovery

- **Found by:** the model tester for leads.
- **How it showed:** `max(mw)` over a range from before the restore returned 10 instead of 2,000 MW.
- **Cause:** A new sample ring had discarded nothing.
- **Fix:** A restore and an admission discard each table's history up to their own time, also for older backups.
- **Tests:** `engine.All/ContinuationTest.HistoryIsCompleteOrFails/*`; script `signals_restored_history_is_partial`.
- **Cost:** Such ranges fail for up to the table's `history`.
