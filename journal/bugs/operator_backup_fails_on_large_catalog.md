# No backup succeeded with rules that take 10 s to compile

- **Found by:** the model tester for the operator's tools.
- **How it showed:** "the scan's timestamp is no longer readable", without a fault.
- **Cause:** The backup compiled all rules again after choosing its timestamp, which a site retains for 10 s.
- **Fix:** It compiles only the tables, before it chooses the timestamp.
- **Tests:** `backup.SnapshotTest.SavesRulesWithoutCompilingThem`; script `operator_backup_fails_on_large_catalog`.
- **Cost:** None.
