# An older reclosure committed after the trip of a minor check

- **Found by:** a tester of this round's fixes. The release has the bug too.
- **How it showed:** A check of criticality 4 tripped through a child of criticality 15, and an unreachable reclosure of criticality 8 followed it.
- **Cause:** A repeat's fence was limited to the criticality of its root.
- **Fix:** Behind a more critical firing of an ended episode, a repeat is probed too. Its fence then covers the criticality of the member that would write.
- **Rejected:** An unlimited fence lets the retry of a minor action abort a critical trip whose condition held for one sample.
- **Tests:** `engine.BreakerTest.UnreachableReclosureDoesNotFollowTheCriticalChildOfAMinorCheck`; script `rules_old_reset_overwrites_trip_of_minor_check`.
- **Cost:** Such a check runs twice. Against a firing that is past its deadline nothing is probed, so the root's criticality still applies there.
