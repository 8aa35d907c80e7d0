# A handover gave up a working link

- **Found by:** the model tester for links. [The handover for a cut](operator_status_hides_isolated_follower.md) caused it.
- **How it showed:** One fault cut the leader from site 2 and its followers from site 1. Three handovers ended at a replica that could not
  reach site 1.
- **Cause:** A silence of up to 3.5 s counted as a working link.
- **Fix:** The follower must have heard every neighbor that the leader reaches since the outage began, and in the last 1.2 s.
- **Tests:** `engine.CutLeaderTest.LeaderStaysIfOneFaultCutsItsFollowersFromAnotherSite`; script `operator_handover_loses_working_link`.
- **Cost:** A handover for a cut from only some neighbors waits up to a second longer.
