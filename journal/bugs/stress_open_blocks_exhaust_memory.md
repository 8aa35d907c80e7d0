# Open blocks ran a site's leaders out of memory

- **Found by:** the model tester for overload and limits.
- **How it showed:** Blocks that each counted 20 MB of rows and stayed open killed a 1 GiB leader, and then its successor.
- **Cause:** A transaction keeps the rows that it has read. Each was limited to 32 MiB, but nothing limited the sum.
- **Fix:** `txn::ReadBudget` sums a home's read sets after each step and each read reply, and refuses an attempt whose
  reads grow beyond the budget with `overload`. Each criticality has a reserve that less critical work cannot take.
- **Tests:** `engine.MemoryBudgetTest.ShedsReadsOfOpenBlocksByCriticality`; script `stress_open_blocks_exhaust_memory`.
- **Cost:** A transaction that reads over 32 KiB can be refused while others hold the budget. No holder is preempted,
  so each criticality can exceed the budget by its reserve and one transaction. Speed was not measured.
- **After an independent test:** the buffered writes of open blocks were not counted, and still ran two replicas out
  of memory. They count now (`ShedsWritesOfOpenBlocks`; script `memory_open_block_writes_exhaust_memory`).
