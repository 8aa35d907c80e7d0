# One disk of an erased cluster overwrote the intact majority

- **Found by:** the model tester for storage. The one for the operator's tools showed it with equal terms and running
  peers.
- **How it showed:** The site served the erased cluster's rows, and its own acknowledged ones were gone from all disks.
- **Cause:** Replicas compared only terms and indexes.
- **Fix:** `IDENTITY` stores the site's incarnation once it is committed, and every replication message has it. A peer
  with another one counts as an empty disk that never catches up. A replica that a majority contradicts stays
  `recovering` and hides its log, which an empty peer would otherwise copy.
- **Rejected or failed:** Ignoring or stopping that replica: a restarting replica of three needs both peers, so the
  intact two would wait forever.
- **Tests:** `engine.ThreeReplicaForeignDiskTest`, `FiveReplicaForeignDiskTest`; scripts `storage_predecessor_disk`,
  `storage_foreign_disk_diverges`.
- **Cost:** Up to four bytes in each replication message. Later fixes cover [earlier formats](storage_old_format_foreign_disk.md)
  and a directory that [remains beside only empty replicas](storage_isolated_site_serves_older_copy.md).
