# A recovery repeated the edges that followed its backup

- **Found by:** the tester of recovery and restore.
- **How it showed:** A breaker that had opened after the backup fired its edge rule again.
- **Cause:** The backup's sample became the `OLD` row of the first sample after the recovery.
- **Fix:** If the site has run after the source, the sensors of a table whose rules use consecutive samples are loaded without values.
- **Limit:** A replica that lacks only local commits of the same term counts as current.
- **Tests:** `engine.ContinuedCluster.RecoveryRepeatsNoEdgeAfterItsBackup`; script `recovery_repeats_edge_action`.
- **Cost:** An edge during the outage is missed, and the report warns of that.
