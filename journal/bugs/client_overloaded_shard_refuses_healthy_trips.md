# A client sent half of its trips to an overloaded shard

- **Found by:** The model tester for the core.
- **How it showed:** A storm of criticality 9 overloaded the first shard. Half of the calls of criticality 8 for the idle shard were refused.
- **Cause:** The client skipped only a shard without a leader.
- **Fix:** A shard with siblings adds its admission level to each reply to a Hello while that is above 0. The report is a `Backlog` for no transaction, which
  released clients ignore. The client takes in turn the ready shards that have not reported or failed its criticality for the longest time, up to 30 s. Times
  within 1 s count as equal, so that clients do not overload two busy shards alternately.
- **Failed attempt:** Learning only from refusals loses the first trip, and so half of the rare ones: an id names its home, so the client cannot send it
  elsewhere. It also left 4 to 6 of 20 simulated trips at a shard too busy to answer. A missing answer now counts too.
- **Limit:** A client learns of an overload with its next Hello, which takes up to 7 s among thousands of idle clients.
- **Tests:** `HealthyShardTest.ClientAvoidsAnOverloadedShard`, for each shard, and the script.
- **Cost:** One more message for each Hello while a shard sheds. For 30 s afterwards, the shed criticalities use the other shards, until those shed too.
