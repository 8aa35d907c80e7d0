# A bulk load delayed a critical shed's changes by 13 s

- **Found by:** the model tester for storage.
- **How it showed:** 488 of the 1,000 changes of a shed at criticality 15 arrived 13 s after its commit.
- **Cause:** The rows with deferred writes were one unbounded queue for all criticalities.
- **Fix:** `DeferredRows` has a queue for each criticality. A row moves up when a more critical write commits behind its deferred ones. [The backlog is
  bounded](storage_bulk_load_exhausts_memory.md) too.
- **Tests:** `engine.BulkLoadTest.CriticalChangesOvertakeTheBacklog`; script `storage_bulk_load_delays_critical_changes`.
- **Cost:** None was measured.
