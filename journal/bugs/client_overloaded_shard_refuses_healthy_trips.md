# A client sent half of its trips to an overloaded shard

- **Found by:** The model tester for the core.
- **How it showed:** A storm of criticality 9 overloaded the first shard. Half of the calls of criticality 8 for the idle shard were refused.
- **Cause:** The client skipped only a shard without a leader.
- **Fix:** The client takes in turn the ready shards with the lowest risk. A refusal raises the risk for that criticality and those below it: much for 1 s, and
  a little for 30 s. If all shards refuse, they are equal again.
- **Failed attempt:** Counting only the shard's answers left 4 to 6 of 20 simulated trips at a shard too busy to answer. A missing answer now counts too.
- **Limit:** The first transaction that reaches the shard fails, and one more every 30 s. Its id names its home, so the client cannot send it elsewhere.
  Avoiding that needs a new message with the shard's state.
- **Tests:** `HealthyShardTest.ClientAvoidsAnOverloadedShard`, for each shard, and the script.
- **Cost:** For 30 s after a refusal, the client's transactions use the other shards, until those refuse too.
