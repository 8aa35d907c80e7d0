# Open blocks' results and children exhausted a site's memory

- **Found by:** the model tester for the operator's tools
- **How it showed:** About 280 open blocks, each with a result of 2.7 MB or with large child arguments, made two of
  three 1 GiB replicas exit.
- **Cause:** The budget counted only a block's reads and writes. A block also keeps its last reply for resends, its
  children, its arguments and its compiled statement.
- **Fix:** The budget counts all of these.
- **Tests:** `MemoryBudgetTest.ShedsOpenBlocksForWhatElseTheyRetain`; script
  `memory_open_block_results_exhaust_memory`, and `memory_open_block_state_exhausts_memory` of the tester for rules.
- **Cost:** A block's result is encoded twice, and such blocks are refused sooner.
