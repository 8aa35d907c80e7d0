# Resends filled a client's link with copies

- **Found by:** the model tester for clients.
- **How it showed:** Repeated 2 MB results at 30 Mbit/s ended as `outcome_unknown`. After a cut of 3 s, a feed at 40% of its link did not
  recover.
- **Cause:** The client resends each request up to every 400 ms. Each copy, and the full answer to each copy, was queued behind the
  original. Answers expired half sent after 2 s.
- **Fix:** The transport [drops those copies](stress_large_handoff_blocks_link.md): requests by their bytes, and results by their
  transaction. A result over 4 KiB has its transaction's criticality and lasts until its deadline. The resend timers are unchanged, so a
  request that a node has ignored is repeated as soon as before.
- **Tests:** `engine.NarrowClientLinkTest.RepeatedLargeResults*` and `FeedRecoversAfterACut`; scripts `client_large_reply_collapse`,
  `client_feed_collapse_after_cut`.
- **Cost:** The site still runs a read-only statement again for each copy of its request.
