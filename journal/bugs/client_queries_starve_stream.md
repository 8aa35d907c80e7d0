# A client's queries starved its stream after a burst

- **Found by:** the model tester for links.
- **How it showed:** After one burst of 200 KB, a client's reports at criticality 1 kept a trip from its change stream for as long as they
  ran.
- **Cause:** The burst [moved the stream to priority 0](client_stream_starves_answers.md), where it had no share of a full link.
- **Fix:** A subscriber without progress subscribes again. The site then sends the records that it lacks at the live priority, up to half of
  the live limit every 80 ms.
- **Tests:** `engine.NarrowClientLinkTest.StreamKeepsAShareBesideMoreCriticalResults`; script `client_queries_starve_stream`.
- **Cost:** A stream that exceeds that share stays behind while the link is full. The starved batches arrive later as duplicates.
