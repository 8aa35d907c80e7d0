# A survivor that heard one of two emptied replicas served without waiting

- **Found by:** the model tester that checked the fixes for copied files.
- **How it showed:** Half of a cross-site commit was lost, and the cluster looked healthy.
- **Cause:** The survivor kept the last status of the replica that it could not hear, so it counted no unverified
  majority.
- **Fix:** A replica must hear enough peers to catch up. If it then counts an unverified majority, it says so in every
  message, and so with its vote.
- **Tests:** `engine.UnverifiedFilesTest.SurvivorThatHearsOnlyOneEmptyPeerWaitsForTheNeighbors`; script
  `storage_unheard_empty_replica_hides_loss`.
- **Cost:** None.
