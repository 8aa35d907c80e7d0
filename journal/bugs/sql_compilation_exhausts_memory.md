# Compiling one statement exhausted a node's memory

- **Found by:** the model testers for SQL and for stress.
- **How it showed:** A 920 KB block of `SELECT *` on 252 columns killed all three 1 GiB replicas. A 13 KB join took 689 MiB.
- **Cause:** Only the text and the size of each expression were bounded. The join planner also expanded shared nodes into trees.
- **Fix:** The expression nodes, folded texts, key patterns and inserted cells of one statement, procedure, table or rule may take 128 MiB.
  Stored definitions are exempt, so that old data opens. The join planner copies a shared node once.
  [A script has a limit too](sql_script_compilation_exhausts_memory.md).
- **Tests:** `sql.ResourceLimitTest.CompiledFormOfAStatementIsBounded` and `JoinCopiesASharedExpressionOnce`; scripts
  `stress_compilation_exhausts_memory`, `sql_join_compilation_exhausts_memory`.
- **Cost:** A new limit, at over a million expression nodes.
