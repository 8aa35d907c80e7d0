# A commit with many readings ended as `outcome_unknown` behind a large result

- **Found by:** The model tester for the clocks and clients.
- **How it showed:** While a client read 2 MB at 20 Mbit/s, 6 of 9 less critical calls that had each read 1,500 readings committed, but ended as `outcome_unknown`.
- **Cause:** The decision traveled in one message with the list of readings, and such a message waits behind more critical results.
- **Fix:** When a writer's answer has to wait, an abridged copy with the 16 readings that expire first goes at the top priority. The client reports it
  only where it would have given up, and an abort only if it has not sent the transaction to a later term. So every answer that was complete before still is.
- **Tests:** `engine.NarrowClientLinkTest.CommitWithManyReadingsIsReportedBesideAMoreCriticalResult`; the script of this name.
- **Cost:** One byte in each answer, and a second small message for such a transaction.
- **Still open:** Over 32 KiB of returned rows (script `client_critical_result_hides_returned_rows`). A commit without its rows would be a wrong answer, and
  sending them first [starves critical answers](client_minor_write_answers_starve_critical.md).
