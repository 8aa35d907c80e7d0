# A recovery aborted a transaction whose write was in the backup

- **Found by:** the model simulator runs and the model tester for the operator's tools.
- **How it showed:** Its home answered `aborted`, one row stayed, and the report was empty.
- **Cause:** Both witnesses had committed it, and a backup had no outcomes.
- **Fix:** After the rows, a backup saves the ledgers' entries for the skipped shards and for each home that stays undecided. The
  settlement commits what they prove. With format 3 it lists the transaction as `in_doubt`.
- **Rejected:** Saving all ledgers always, which adds up to 16 MiB for each shard.
- **Tests:** `engine.LostWitnessesTest.*`, `site_recovery.pml` with a backup source; script
  `operator_recovery_aborts_committed_transaction`.
- **Cost:** A backup waits for the open blocks of each home. With skipped shards, it grows by at most the ledgers' size.
