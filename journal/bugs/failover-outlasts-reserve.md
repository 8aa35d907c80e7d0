# A failover or handover outlasted its reserve

- **Found by:** storm audits, and scripts with slow syncs.
- **How it showed:** With 8 ms syncs, one failover or planned handover of home gave about 100 `outcome_unknown` answers in `FaultSweepTest`. In an
  audit, a new leader that already served resigned as `lagging`.

| Cause | Fix |
|---|---|
| The reserve of 15 ms includes two disk writes | A write time over 4 ms adds four times the excess. Twice passed only by chance: each write can wait for a running sync, and a failover took 31 ms. |
| A new leader assumed log writes of at most 3 ms | It starts from the write time that it measured as a follower. |
| A new leader lacked a recovery's result if its copy was over the budget | Witnesses repeat it. |
| An elected replica handed over for any backlog of 2.5 ms | It does so only if that is faster than applying it. With 10 ms round trips, such failovers take 58 to 66 ms instead of about 78. |

- **Not fixed:** A leader that sends nothing for 10 ms is replaced, whatever stopped it. A longer timeout would miss the limit after a real failure, so
  contended hosts still have elections without a fault. [One cause](leader-stays-on-shared-cpu.md) of their chains is fixed.
- **Tests:** `FaultSweepTest` (the scripts with syncs), `DistantLaggingReplicaTest`.
- **Cost:** On disks slower than 4 ms, writers need longer deadlines.
