# A replica with a hanging disk kept a restarted peer from recovering

- **Found by:** the model tester for storage.
- **How it showed:** The restarted replica stayed `recovering` for as long as the other's disk hung, so the site had
  no leader.
- **Cause:** A replica ignores a restarted peer until it has taken part in the pending election, which it cannot
  without storing its term. And only a candidate offered its log, although the floor can be an entry in the stalled
  replica's memory.
- **Fix:** An expired election timer counts as taking part. Such a replica offers its log in its probe replies.
- **Rejected:** Campaigning without a durable term: it would raise the term again and again, and could never win.
- **Tests:** `replication.HangingDiskTest`; script `storage_stalled_peer_blocks_restart`, also with
  `--unstored-entry`.
- **Cost:** One byte in a probe reply.
