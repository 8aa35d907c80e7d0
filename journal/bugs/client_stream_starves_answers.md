# A stream that caught up starved its client's answers, or collapsed

- **Found by:** the model tester for clients.
- **How it showed:** All critical calls of a client failed while it read 7 MB of changes at 20 Mbit/s. At 4 Mbit/s the stream itself fell to
  4% of the link.
- **Cause:** A megabyte of batches was queued above every answer and expired after 2 s. A 60 KiB batch also took longer than the 100 ms
  after which the client subscribes again, which rewinds the site.
- **Fix:** The site limits the unacknowledged batches by the link's measured rate. Live ones keep their priority up to 64 KiB or 50 ms; the
  rest have priority 0. Batches have 16 KiB, and do not expire while the client acknowledges packets. Subscriptions take turns.
- **Failed attempts:** The first version limited only the queued bytes, and called a stream live for 100 ms. Before a link's rate is known,
  the window let 700 KB leave at once; most were lost, and their retransmissions kept answers out for 1.5 s.
- **Tests:** `engine.NarrowClientLinkTest`; scripts `client_stream_starves_answers`, `client_stream_collapse_on_narrow_link`.
- **Cost:** A client's streams have at most 576 KiB in flight, instead of 1 MiB. A burst beyond the live limit waits behind that client's
  earlier results on a narrow link.
