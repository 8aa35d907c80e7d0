# A site on empty disks blocked the feed of healthy sites

- **Found by:** the model tester for combinations of operations.
- **How it showed:** Each `publish_readings` took up to 10 s, so a healthy site got 5 samples in 12 s.
- **Cause:** The empty leader deferred the rows for a catalog that never came, and looked reachable.
- **Fix:** A leader with a conflict, or in a recovery, reports an outage in `LeaderInfo::error`, and has the role `awaiting_recovery`. The
  client then treats the shard as unreachable at once. An earlier client takes the error for a rejected Hello, and fails those rows at once
  too.
- **Failed attempts:** Reporting no leader at all was rejected: `firmdb site recover` must reach it, and clients would lose the error that
  names the remedy.
- **Tests:** `EmptyShardTest.IsUnavailableAndHarmlessInEveryPhaseOfItsRecovery`, and `tests/repro/cluster_empty_site_blocks_feed.py`.
- **Cost:** An earlier `firmdb site recover` cannot recover nodes of this release.
