# A directory of an earlier release overwrote a new cluster

- **Found by:** the second model tester for the operator's tools.
- **How it showed:** The site served another cluster's rows, or both intact replicas aborted.
- **Cause:** The upgrade stored only an incarnation from a checkpoint of format 3, and an unknown one matches every
  other.
- **Fix:** It stores the incarnation that the replay of the whole directory gives, and the fixed one for data of
  format 2.
- **Tests:** `upgrade.old_directories`; script `storage_old_format_foreign_disk`.
- **Cost:** A replica counts as foreign, and must be emptied, if its incarnation record was never committed, or if it
  was down throughout its site's time on format 3. Two clusters of format 2 still cannot be told apart.
