# Replicas that found corruption deleted their files and counted as intact

- **Found by:** the model tester for the operator's tools.
- **How it showed:** With one flipped bit in each replica's checkpoint, the site served without any table.
- **Cause:** Recovery assumes that at most a minority is damaged, even if each replica knows better.
- **Fix:** Corrupt files are moved to `discarded`, which is removed when the replica has caught up. Probe replies report
  it, and no floor is adopted while a majority has it.
- **Tests:** `replication.DiscardedDataTest`, `storage.DamagedDirectoryTest`; script
  `storage_detected_corruption_erases_site`.
- **Cost:** Such a site needs an operator, also if its one intact replica happens to be current. The kept files need
  disk space during the catch-up.
