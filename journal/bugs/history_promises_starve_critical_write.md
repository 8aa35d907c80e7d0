# A stream of minor guards starved a critical write

- **Found by:** the model tester for the commit protocol.
- **How it showed:** Eight clients of criticality 0 made 17 of 20 trips miss their deadlines, with no fault.
- **Cause:** A vote that waits withdraws its intents, so the site kept granting new promises. A vote that waited
  because the row could overflow starved in the same way, behind a stream of additions.
- **Fix:** Such a vote reserves its rows, in a second `LockTable`, until it votes or ends. Lower-ranked attempts then
  vote without a promise, and decide their guards in validation. Where their intents alone are the obstacle (overflow,
  a full row), they wait. No granted promise is withdrawn.
- **Rejected:** Reserving rows while a vote waits for a lock: thousands can wait for one lock, and each vote would
  examine them all.
- **Tests:** `engine.PriorityInversionTest.StreamOfPromisesDoesNotStarveAWrite` and
  `StreamOfAdditionsDoesNotStarveAWriteThatMayOverflow`, `engine.Seeds/MixedAccessTest.*`; script
  `history_promises_starve_critical_write`.
- **Cost:** One more round trip for a guard that meets a reservation.
