# One large child blocked a link for good

- **Found by:** the model tester for stress.
- **How it showed:** A criticality-0 child with a 400 KB argument never arrived over 10 Mbit/s, and 19 of 20 critical calls over that link
  failed, also after a restart of all nodes.
- **Cause:** The handoff outranked all requests, expired after 200 ms, which was less than its transfer time, and was queued again every 100
  ms.
- **Fix:** Three changes. The send queue drops a copy while its original is on its way, and extends the original instead. A started message
  outlives its lifetime while the peer acknowledges packets. A handoff has its child's criticality, also through a relay. A small message
  counts as on its way only while it is queued: once it has left, the peer may have ignored it, so its resend leaves at once, as before.
- **Failed attempts:** Rejected without building: never expiring any started message, because a large prepare would hold up its own class
  after its deadline; and comparing bytes, because a handoff has the time of sending and an envelope has the log position.
- **Tests:** `engine.NarrowSiteLinkTest.LargeHandoff*`, which run the real connection in simulated time; `net.DeduplicationTest`; script
  `stress_large_handoff_blocks_link`.
- **Cost:** One hash for each message between sites. `Relayed` has two more fields. A minor handoff now waits for more critical work.
