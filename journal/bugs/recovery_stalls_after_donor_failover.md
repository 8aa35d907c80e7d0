# A recovery never copied the catalog after its donor's failover

- **Found by:** the simulator (`--variant site_recovery --sharded-ratio 0.5 --seeds 5113`, which did not end).
- **How it showed:** `site recover` stayed at "Copying catalog", also when it was repeated.
- **Cause:** A loading shard sent its requests to the last leader of the donor that it had heard. It sends no heartbeats, so a new leader that was not its neighbor never announced itself.
- **Fix:** A loading shard sends to all replicas of a peer.
- **Tests:** `engine.DistantDonorTest`. There is no script.
- **Cost:** A loading shard's few requests are sent once for each replica.
