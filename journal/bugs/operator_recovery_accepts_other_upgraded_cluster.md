# A recovery accepted another cluster's source

- **Found by:** the model tester for the operator's tools.
- **How it showed:** The site served the other cluster's rows.
- **Cause:** All clusters that began with data format 2 have one incarnation.
- **Fix:** The command also compares the cluster's name, which a directory and a backup of format 4 have. It warns of such a
  backup of format 3.
- **Tests:** `engine.RecoveryReportTest.BackupOfAnotherClusterWithTheSameIncarnationIsRefused`; script
  `operator_recovery_accepts_other_upgraded_cluster`.
- **Cost:** Two such clusters with the same name still look alike.
