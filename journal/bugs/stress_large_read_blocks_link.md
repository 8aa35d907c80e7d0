# One large read blocked a link until its timeout

- **Found by:** the model tester for stress.
- **How it showed:** A criticality-0 count over 1.8 MB of remote rows never ended at 40 Mbit/s, and critical calls failed for 8.9 s.
- **Cause:** Every read reply outranked all requests and expired after 200 ms, and each resent request was answered in full.
- **Fix:** A read reply has its reader's criticality and lasts until the deadline, and the transport [drops its
  copies](stress_large_handoff_blocks_link.md). A validation of over 32 reads, which had the same fault, travels likewise. Votes still
  outrank requests, because their intents can block critical work.
- **Failed attempts:** With only that, a reply that needed over a second still never counted: the site served a resent request after its
  snapshot was collected, and the rejection restarted the attempt. A reply over 32 KiB now retains its snapshot for 2 s.
- **Tests:** `engine.NarrowSiteLinkTest.LargeReadArrivesBehindCriticalWork`; script `stress_large_read_blocks_link`.
- **Cost:** The site still reads the rows again for each resent request. Old versions stay up to 2 s longer after a large remote read.
