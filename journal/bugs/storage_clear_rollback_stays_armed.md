# `--clear-rollback` cleared a later verdict

- **Found by:** The model tester for the operator's tools.
- **How it showed:** A site whose nodes had started with the option served, and was then stopped as `rolled_back`. After a failover it served again, without an acknowledged row.
- **Cause:** Only a replica that took over reset the option. `--accept-unverified-files` was never reset.
- **Fix:** Every replica resets both once it is up to date with a leader that serves.
- **Tests:** `SiteIdentityTest.OptionOfAnEarlierStartDoesNotClearALaterRollback`; the script of this name.
- **Cost:** None.
