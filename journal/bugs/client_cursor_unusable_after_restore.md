# A restore's gap kept Python from following a cursor

- **Found by:** the model tester that checked the fixes for copied files.
- **How it showed:** `follow_changes` itself raised the gap, at every start, and left no stream that could acknowledge
  it.
- **Cause:** The [fix for restored cursors](operator_restore_loses_cursor.md) reported the gap before `on_live`. Its
  script accepted the error from either call.
- **Fix:** The gap follows `on_live`.
- **Tests:** `interfaces.backup`; script `client_cursor_unusable_after_restore`.
- **Cost:** None.
