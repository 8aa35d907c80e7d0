# A client sent half of its trips to a cut shard

- **Found by:** The model tester for clients.
- **How it showed:** One shard was cut from the other nodes, but not from clients. It refused half of the trips on the rows of its sibling.
- **Cause:** The client skipped only a shard without a leader.
- **Fix:** As for [an overloaded shard](client_overloaded_shard_refuses_healthy_trips.md): `site_unreachable` raises the risk for every criticality.
- **Limit:** The first transaction that reaches the shard fails, and one more every 30 s. Its id names its home, so the client cannot send it elsewhere.
  Avoiding that needs a new message with the shard's state. A client whose calls also fail at the healthy shard, because they need an unreachable one, uses both
  again.
- **Tests:** `HealthyShardTest.ClientAvoidsAShardThatIsCutFromItsSibling`, for each shard and two call intervals, and the script.
- **Cost:** See there.
