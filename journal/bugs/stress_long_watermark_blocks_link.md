# Waiting minor transactions filled a narrow link through heartbeats

- **Found by:** The model tester for the operator's tools.
- **How it showed:** With 1,000 minor firings waiting for a local lock, over half of the critical calls across a 2
  Mbit/s link missed 150 ms.
- **Cause:** Every heartbeat listed the open blocks as exceptions of its watermark, and heartbeats outrank all
  transactions.
- **Fix:** A heartbeat lists 64. The full list is a message of its own at the lowest priority, once a second.
- **Tests:** `OneMegabitLinkTest.ManyWaitingBlocksDoNotDelayCriticalWork`; the script of this name.
- **Cost:** A new message. With over 64 old open blocks, others are collected once a second, and later on a full link.
