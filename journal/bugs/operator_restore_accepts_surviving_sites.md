# A restore accepted a cluster in which only site 0 was new

- **Found by:** a model tester for the operator's tools.
- **How it showed:** Site 0 had lost its disks. A restore marked the surviving sites as restored, so their cursors reported false gaps, and
  then advised erasing those sites, which had later commits.
- **Cause:** It asked only its home site whether the cluster had ever had a definition.
- **Fix:** It asks every site before it changes anything.
- **Tests:** `backup.SnapshotTest.RestoreRefusesAClusterInWhichOnlySiteZeroIsNew`; script `operator_restore_accepts_surviving_sites`.
- **Cost:** One round trip and log write for each site.
