# A shard on an older copy served without asking its sibling

- **Found by:** the model tester for storage.
- **How it showed:** It returned balances from before acknowledged transfers, and acknowledged a commit that was then lost.
- **Cause:** A restarted shard awaited the echoes of other sites only.
- **Fix:** It awaits its siblings too: without a limit on unverified files, and otherwise for 500 ms.
- **Tests:** `EmptySiblingTest.ShardOnOlderCopiesWaitsForItsSibling`, and `tests/repro/storage_copied_shard_ignores_sibling.py`.
- **Cost:** A shard that restarts beside a stopped sibling serves 500 ms later, and on copies needs `--accept-unverified-files`.
