# Text with NUL from an earlier release made backups unrestorable

- **Found by:** the model tester that checked the storage and backup fixes.
- **How it showed:** The backup succeeded, and its restore failed with `data_error`.
- **Cause:** A restore sends values as parameters, and text parameters with NUL or invalid UTF-8 are now rejected.
- **Fix:** An administrator's restore statement accepts any text. The restore's warnings name the row.
- **Tests:** `engine.RestorableStateTest.OnlyARestoreAcceptsAnOversizedRowOrInvalidText`; script
  `operator_restore_rejects_old_text`.
- **Cost:** None known.
