# A new definition did not compile on the previous release

- **Found by:** the tester of upgrades.
- **How it showed:** During an upgrade, old and reverted nodes could not load the catalog.
- **Cause:** The planner finds more key predicates than version 7 did, and so chooses other join orders. In the old order, a history range had no start.
- **Fix:** A new definition's join must also have its starts in the order of version 7.
- **Tests:** `sql.HistoryDefinitionTest.JoinNeedsAStartInTheOrderOfVersion7`; script `cluster_new_join_order_stops_old_nodes`.
- **Cost:** The check also applies after the finalization, because the compiler does not know the cluster version. The previous release rejects the same definitions.
