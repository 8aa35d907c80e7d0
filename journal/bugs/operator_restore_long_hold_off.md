# The hold-off of a sensor with a long key made backups unrestorable

- **Found by:** the model tester that checked the storage and backup fixes.
- **How it showed:** After a rule fired for a key of 33,000 bytes, the restore failed with `limit_exceeded`.
- **Cause:** A row of `firmdb_hold_offs` quotes the key twice and has no size limit, but the restore applied one.
- **Fix:** A restore applies no row size limit.
- **Tests:** `engine.RestorableStateTest.OnlyARestoreAcceptsAnOversizedRowOrInvalidText`; script
  `operator_restore_long_hold_off`.
- **Cost:** An administrator's restore statement can store a row as large as a request.
