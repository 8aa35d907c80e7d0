# A leader that one neighbor did not hear kept leading

- **Found by:** the model tester for links.
- **How it showed:** If only the leader's messages to one neighbor were lost, writes at that neighbor failed for as long, although a follower's link worked.
- **Cause:** No replica knew whether its messages arrived. A leader handed over on trial, and only if no neighbor heard it.
- **Fix:** A heartbeat says how long its sender has not heard each replica of the receiver. The leader compares both directions of each follower's
  links with its own. The trial is gone, and with it the useless handovers while a whole site was unheard, and those to a follower that another site did not hear.
- **Tests:** `CutLeaderTest.LeaderThatIsCutFromOneNeighborHandsOver`, `LeaderStaysIfItsFollowersShareTheCut`, `LeaderStaysIfAnotherSiteDoesNotHearItsFollowers`.
- **Cost:** About two bytes for each replica in a heartbeat.
