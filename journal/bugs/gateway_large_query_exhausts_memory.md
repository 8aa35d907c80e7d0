# One large query exhausted the gateway's memory

- **Found by:** the model maintainer, who looked for the mistake of `sql_parse_tree_exhausts_memory` elsewhere
- **How it showed:** A query of 8 MiB with 8 million tokens, from a role without privileges, grew the gateway to 857
  MiB.
- **Cause:** A script was scanned whole before any limit on its statements applied.
- **Fix:** It is scanned 1 MiB at a time, and may have 1,048,576 statements.
- **Tests:** `ResourceLimitTest.LargeScriptIsScannedInParts` and `PartsOfAScriptEndOnlyBetweenStatements`; script
  `gateway_large_query_exhausts_memory`.
- **Cost:** A new limit.
