# One disk from before a return to copies overwrote the intact majority

- **Found by:** the second model tester for the operator's tools.
- **How it showed:** The site served 200 abandoned rows and none of 20 acknowledged ones, or both intact replicas
  aborted.
- **Cause:** Copies share their incarnation with the abandoned history, and reuse its terms and indexes.
- **Fix:** A site that continues from copies logs a random branch id. Each replica stores it and sends it in every
  message. A process that has never had the same one counts as a foreign disk.
- **Rejected:** Deriving the id from the stream origins, as the first fix did: two upgrades of one copy shared it.
  Raising the term far at the return: the fault would come back if the operator then preferred the abandoned files.
  Comparing runs: a restarted replica knows its list only after it has applied its log.
- **Tests:** `engine.UnverifiedFilesTest.DiskOfTheAbandonedHistoryDoesNotOverwriteTheCopies`; script
  `storage_abandoned_disk_overwrites_site`.
- **Cost:** Four bytes in each replication message. A replica that was down when the branch began must be emptied,
  although its log is a prefix. A return to disk snapshots starts no branch.
