# The log of rule changes omitted a disarming that the first shard had missed

- **Found by:** the model tester for clients.
- **How it showed:** A rule was disarmed and armed at the second shard while the first was down. The site's log had only the arming.
- **Cause:** The log is the first shard's, and that adopted only the latest change.
- **Fix:** A page has each rule's history in order, so the shard adopts and logs each change that it has missed. A rule's latest disarming is logged and spread also if a
  later arming has arrived first.
- **Failed attempts and rejected fixes:** Merging the logs of all shards would need all of them for each query, and their sequence numbers differ.
- **Tests:** `engine.ShardedArmingTest.LogHasTheChangesThatTheFirstShardMissed`; script `client_rule_log_omits_disarming`.
- **Cost:** Only the last 32 changes of a rule are kept for that. It needs cluster version 8.
