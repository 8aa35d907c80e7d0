# A bulk load exhausted the memory of two leaders

- **Found by:** the model tester for storage.
- **How it showed:** Four threads upserted a 38 MB table in transactions of 2,000 rows. Both leaders exited with `out_of_memory`, and none served afterwards.
- **Cause:** Wide writes apply at 512 for each log write, but their commits were acknowledged without back-pressure. Nothing counted the unapplied intents.
- **Fix:** `VotePacer` delays the vote on an attempt of over 64 rows while the committed, unapplied bulk writes at or above its criticality exceed what 20 ms of
  log writes apply: 512 to 8,192. It resumes the most critical waiter, and the next one after the time that the first one's writes take, because those join the
  backlog only at their commit. The wait needs only the local log, so it closes no cycle.
- **Rejected:** Refusing breaks loads that do not retry. Larger apply records restore the long polls of [wide transactions](../wide-transactions.md). Counting
  undecided intents could deadlock across sites.
- **Tests:** `engine.BulkLoadTest.BacklogIsBoundedAlsoAcrossAFailover`; script `storage_bulk_load_exhausts_memory`. In that test the backlog was 365,829 writes
  after 1.4 s, and is now below 14,000.
- **Cost:** A bulk load runs at the rate of application. Transactions that vote before any of them commits can still exceed the budget once, by their own size.
