# A restore sent the old rows of a command table as new commands

- **Found by:** the model tester for connectors.
- **How it showed:** A supervisor restarted the connector during a restore. Breakers that had been closed after the backup were told to
  open.
- **Cause:** Restored rows are ordinary inserts with new deadlines, and the cursor was created before them.
- **Fix:** The restore's first definition is the role `firmdb_restore_in_progress`, and its last step drops it. While it exists, a site
  drops its change cursors, ends the subscriptions and refuses new ones. The connector waits. Its cursor then starts after the restored
  rows, with the gap of a restore.
- **Tests:** `CursorDeliveryTest.NoSubscriptionReceivesTheRowsOfARestore`, and `tests/repro/connector_restore_resends_old_commands.py`.
- **Cost:** Two more catalog versions in each restore. After a failed restore the role remains, and so does the refusal.
