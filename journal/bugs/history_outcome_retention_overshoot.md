# Large outcomes exceeded outcome_retention_bytes

- **Found by:** the model testers for the commit protocol, and for overload and limits.
- **How it showed:** After many small outcomes, calls with 1 MB of arguments left 200 MB in a store of 24 MiB.
- **Cause:** An append evicted at most one block of 60 KiB, whatever its own size.
- **Fix:** An append evicts until the store is within its capacity. The ring of changes had the same mistake.
- **Tests:** `state.OutcomeStore.LargeOutcomeEvictsSeveralBlocks`; scripts `history_outcome_retention_overshoot` and
  `stress_outcome_ring_exceeds_limit`. The ring of changes has no test of its own for this. The first script counted
  `committed` statuses, which now outlive their records, so it counts the outcomes that still have their arguments.
- **Cost:** Large outcomes displace older ones as early as the limit says.
