# A client sent half of its trips to a cut shard

- **Found by:** The model tester for clients.
- **How it showed:** One shard was cut from the other nodes, but not from clients. It refused half of the trips on the rows of its sibling.
- **Cause:** The client skipped only a shard without a leader.
- **Fix:** As for [an overloaded shard](client_overloaded_shard_refuses_healthy_trips.md). A shard that reaches none of its contacts reports that, and
  `site_unreachable` counts as a refusal of every criticality. The report outranks the healthy shard's refusals of transactions that need the cut one.
- **Limit:** If the shard still reaches another site, or the cluster has one site, neither side of the cut reports it. The first transaction at the wrong side
  then fails, and one more every 30 s.
- **Tests:** `HealthyShardTest.ClientAvoidsAShardThatIsCutFromItsSibling`, for each shard and two call intervals, and the script.
- **Cost:** See there.
