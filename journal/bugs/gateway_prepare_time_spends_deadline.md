# Preparing statements spent a later deadline

- **Found by:** the model tester for the gateway.
- **How it showed:** After 300 preparations by asyncpg, the next statement failed with 57014.
- **Cause:** The time to describe was reset only at Sync, and asyncpg uses Flush.
- **Fix:** Flush resets it too.
- **Tests:** `gateway.QueryLoopTest.PreparationThatWasFlushedDoesNotSpendALaterDeadline`; script
  `gateway_prepare_time_spends_deadline`.
- **Cost:** None.
