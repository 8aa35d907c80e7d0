# A backup with over 20,000 disarmed rules could not be restored

- **Found by:** The model tester for the operator's tools.
- **How it showed:** Each restore failed with "site 0 has not confirmed the disarmed rules", before it had created the roles.
- **Cause:** It counted the rows of `firmdb_rule_arming` in one scan, which has the limit of a key range.
- **Fix:** It counts them in ranges of at most 4,096 names.
- **Tests:** `BackupTest.RestoresMoreDisarmedRulesThanAKeyRangeHolds`; the script of this name.
- **Cost:** One query for each range and site.
