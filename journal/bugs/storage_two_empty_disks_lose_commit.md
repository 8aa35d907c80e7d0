# Two empty disks and a lagging third replica lose a commit silently

- **Found by:** the model tester for combinations of operations.
- **How it showed:** The site served the lagging log, and its status was healthy.
- **Cause:** With a majority of unverified files, a shard waits for its neighbors and siblings. If none has seen the lost entries, or there
  is none, it serves the longest log.
- **Fix:** None; the bug is open. No replica can know that the entry existed, so only refusing is possible.
- **Failed attempts:** Only analyzed, not built. The shard would have to wait for `--accept-unverified-files` whenever most disks were
  empty, but not when they are copies of a stopped cluster. The stored file status does not tell the two apart, and is part of a released
  format.
- **Tests:** `tests/repro/storage_two_empty_disks_lose_commit.py`.
