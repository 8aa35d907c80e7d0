# A failover after a bulk load took 25 s

- **Found by:** the model tester for storage.
- **How it showed:** After 25 s of load, one handover stopped the site for 23 to 26 s.
- **Cause:** Each new leader indexed 18 million unapplied writes in one step, and was deposed meanwhile.
- **Fix:** That of [storage_bulk_load_exhausts_memory](storage_bulk_load_exhausts_memory.md). A new leader counts the writes that it inherits.
- **Tests:** `engine.BulkLoadTest.BacklogIsBoundedAlsoAcrossAFailover`; script `storage_bulk_load_blocks_failover`.
- **Cost:** That of [storage_bulk_load_exhausts_memory](storage_bulk_load_exhausts_memory.md).
