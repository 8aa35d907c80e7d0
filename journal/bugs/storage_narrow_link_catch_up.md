# A follower behind a narrow link never received a large entry

- **Found by:** the model tester for storage.
- **How it showed:** At 5 Mbit/s a 900 KB entry never arrived, and the leader's crash then stopped the site.
- **Cause:** A message's lifetime assumed 1 MiB/s, and each retransmission started at the first byte.
- **Fix:** Entries and checkpoint chunks do not expire while the follower acknowledges packets; the send window bounds them. The transport
  drops a rewind's copy of a message that is still on its way.
- **Tests:** `engine.NarrowReplicaLinkTest`; script `storage_narrow_link_catch_up`.
- **Cost:** Up to one window of a former term's entries is still transmitted.
