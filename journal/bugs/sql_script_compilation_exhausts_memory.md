# Compiling one script could exhaust a node's memory

- **Found by:** the model that fixed [the limit of one statement](sql_compilation_exhausts_memory.md).
- **How it showed:** By the code: each procedure of a script could compile to 128 MiB, and a failed allocation exits the node.
- **Cause:** No limit covered a script.
- **Fix:** The new tables, procedures and rules of a script share 256 MiB. Stored definitions are exempt, so that old data opens.
- **Tests:** `sql.ResourceLimitTest.CompiledFormOfAScriptIsBounded`.
- **Cost:** A new limit. An administrator can still add more code with several scripts.
