# Neither remedy for corruption on a majority worked

- **Found by:** a model tester for the operator's tools.
- **How it showed:** With the repaired checkpoints put back, the site served about 80 of 220 rows. With `discarded` moved away, each
  start found the same corrupt frame again, and the site stayed down although one replica had every commit.
- **Cause:** [Recovery](storage_detected_corruption_erases_site.md) moved only some files. It cleared a log that had lost its checkpoint in
  place, and left the corrupt segment where it was.
- **Fix:** A log without its checkpoint is discarded whole. A corrupt segment is copied to `discarded`, and zeroed after its last valid
  frame. So the remaining files are consistent. The replica writes no term and clears no log until it has a floor, so that no new segment
  competes with the returned ones.
- **Regression:** The first version also moved the spare segments, so a replica with a corrupt checkpoint exited once. Another model tester
  found it (`storage_corrupt_checkpoint_stops_node`, `storage.DamagedDirectoryTest.KeepsTheSparesOfADiscardedLog`).
- **Tests:** `storage.Files/CorruptionRemedyTest`, `replication.DiscardedDataTest.WaitingReplicaWritesNothingToItsLog`; scripts
  `storage_repaired_checkpoint_loses_log`, `storage_corruption_remedy_fails`.
- **Cost:** A start that finds a corrupt frame writes its segment twice. The operator must still remove `discarded` after a repair,
  which the manual now says.
