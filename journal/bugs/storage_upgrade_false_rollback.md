# A failover after an upgrade stopped a healthy site

- **Found by:** the model tester for storage.
- **How it showed:** Directories of an early build of format 3 became `rolled_back` at the first change of leader.
- **Cause:** Their checkpoints have no entry count, so each replica counted from its own checkpoint.
- **Fix:** A history point is a log index. It is never below the former count, so the points that peers have logged stay
  valid.
- **Tests:** `upgrade.old_directories`; script `storage_upgrade_false_rollback`.
- **Cost:** A point that a peer logged before the upgrade is lower than its index, so a rollback at that same start can
  go unnoticed.
