# A stream with a backlog never delivered a change

- **Found by:** the model tester for clients.
- **How it showed:** A new client got 0 of 32,000 retained changes over 60 Mbit/s, while its stream stayed live.
- **Cause:** The client discarded a batch whose table it did not know and subscribed again. The repeated megabyte outranked the catalog
  reply that it waited for.
- **Fix:** The client keeps such batches and offers the record again every 5 ms. The site [limits and
  demotes](client_stream_starves_answers.md) a backlog.
- **Tests:** `client.StreamTest.ChangeWaitsForTableName`, `engine.NarrowClientLinkTest.StreamWithABacklog*`; script
  `client_change_backlog_livelock`.
- **Cost:** None.
