# A recovery applied a discarded DROP TABLE

- **Found by:** the model tester for the operator's tools.
- **How it showed:** Every site dropped the table, or the recovered site lost its rows.
- **Cause:** The replay of a deposed leader's log included its unreplicated catalog entries.
- **Fix:** Its later versions are ignored, and the replay drops no rows. The report lists the DDL that a replica adds, or that is
  ignored.
- **Tests:** `engine.RecoveryReportTest.DiscardedDropTableHasNoEffect`; script `operator_recovery_applies_discarded_ddl`.
- **Cost:** The command holds the tables that were dropped since the replica's checkpoint in memory.
