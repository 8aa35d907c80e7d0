# An overloaded shard refused children that needed only its sibling

- **Found by:** The model tester for the core.
- **How it showed:** A storm of criticality 9 overloaded a site's first shard. Of 50 firings of criticality 8 with that `site` and rows at the idle shard, 0 to
  2 committed.
- **Cause:** Each source always used the same shard of a site, whatever admission level that announced.
- **Fix:** A child whose criticality that shard sheds goes to the next reachable sibling that admits it.
- **Limit:** A child stays at a shard that its parent writes, because the parent has reserved no time for a handoff.
- **Tests:** `HealthyShardTest.ChildAvoidsAnOverloadedShard`, for each shard, and the script.
- **Cost:** None.
