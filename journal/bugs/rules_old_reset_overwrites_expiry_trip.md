# An older reclosure committed after the trip of an expiry

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** A NaN sample tripped the breaker through an `ON DELETE` rule, and a waiting reclosure then closed it.
- **Cause:** An expiry ends no episode of a reading rule, so the reclosure still counted as confirmed, and the trip started beside it without a fence.
- **Fix:** An expiry withdraws the confirmation of each rule that it does not match.
- **Tests:** `engine.BreakerTest.ReclosureDoesNotFollowTheTripOfAnExpiry`; script `rules_old_reset_overwrites_expiry_trip`.
- **Cost:** One lookup for each open episode of an expiring sensor.
