# A change of route counted each subscription twice

- **Found by:** the model tester for links. [Forwarding](history_client_cut_from_leader.md) caused it.
- **How it showed:** In a one-way cut from the leader, 44 of a client's 150 streams ended with `limit_exceeded`.
- **Cause:** Each stream subscribed again through a follower, while the client's Hellos kept its direct subscription alive.
- **Fix:** A subscription replaces the one with the same client id and request id on any other connection.
- **Tests:** `engine.CutLeaderTest.ForwardedStreamsReplaceTheirDirectSubscriptions`; script `client_one_way_cut_ends_streams`.
- **Cost:** None.
