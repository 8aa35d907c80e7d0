# Statements ran with another catalog than they were described with

- **Found by:** the model tester for the gateway.
- **How it showed:** For up to 50 ms after DDL, 50 arrived as 4632233691727265792, `'007'` was stored as `'7'`, a
  committed INSERT failed with 0A000, and `*` lacked an added column. Blocks failed after `ADD COLUMN`. Two columns of
  one type that changed places stayed swapped for good.
- **Cause:** The session described with a cached catalog, and the node compiled with its newest. Descriptions were
  compared without their names.
- **Fix:** A described statement, and every block, sends a digest of the tables and procedures. A site with another
  digest refuses before it runs anything; the session then fetches the catalog, checks the description, parses the
  parameters again and repeats. A portal's description waits for an Execute that follows it. Names always count.
- **Rejected:** The catalog version instead of a digest: every change of a rule or role would refuse statements.
- **Tests:** `interfaces.statement_description`; scripts `gateway_prepared_star_swaps_columns`,
  `gateway_prepared_statement_misses_ddl`, `gateway_added_column_breaks_sessions`.
- **Cost:** Up to 10 bytes in each request. A block's first query waits for the catalog after DDL, as Parse already
  did.
- **Also:** A block is not replayed at a new leader after DDL on a table or procedure, and fails with 40000. So
  `gateway_added_column_breaks_sessions` is inconclusive in a run that has a leader change; on a loaded host, 2 of 4 had one.
- **After an independent test:** a simple query whose local times were rewritten sent no digest
  (`test_local_time_literal_is_read_for_the_new_column`; script `gateway_local_literal_uses_stale_catalog`).
