# A table with a later system table's name blocked the upgrade

- **Found by:** the model tester for the cluster.
- **How it showed:** The node exited, and the backup could not be restored.
- **Cause:** The new system table collided with the stored one.
- **Fix:** A stored or restored table keeps its name, and the system table has the suffix `_system` until that is dropped. This
  covers future system tables too.
- **Rejected:** Reserving the prefix `firmdb_`, which helps no existing table and refuses working scripts.
- **Tests:** `engine.ContinuedCluster.StoredTableKeepsTheNameOfALaterSystemTable`; script `cluster_upgrade_rejects_table_name`.
- **Cost:** None.
