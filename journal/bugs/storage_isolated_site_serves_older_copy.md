# An isolated site served older copies, and a remaining replica an erased cluster

- **Found by:** a model's review of the manual, which listed both as limits.
- **How it showed:** After 500 ms without an answer from its neighbors, a site on copies committed a read that lacked
  an acknowledged row. Two empty replicas copied the data of an erased cluster from the third, and served it.
- **Cause:** A site must run in isolation after a power loss, and could not tell that from a start on other files.
- **Fix:** `STATUS` holds its own birth time, which no copy keeps, and each start replaces it. A replica on an empty,
  damaged or copied directory is unverified, durably. If a majority is, the site serves only after every neighbor has
  answered, or with `--accept-unverified-files`.
- **Rejected:** Inode numbers change between mounts of some file systems, and the change time with `chown`. Either
  would stop an isolated site after an ordinary restart.
- **Tests:** `engine.UnverifiedFilesTest`, `storage.StatusFileTest`; scripts
  `storage_isolated_site_serves_older_copy`, `storage_leftover_replica_refills_site`.
- **Second cause:** The second script then still failed in 2 of 60 runs. A new neighbor that had two elections sent an echo request
  before it had an incarnation, and that counted as its answer. An echo now needs the known incarnation.
- **Cost:** One byte in each replication message, and two syncs at each start. Such a site needs all its neighbors or
  an operator. No fix exists for a restored disk snapshot at an isolated site: every bit that it can read, metadata
  included, equals that after a power loss at the time of the snapshot, when it must serve. A [running client](storage_moved_site_serves_old_disks.md) can
  reveal it. A file system without birth times is not covered, by the choice above.
