# A new leader expired the readings for a clock step that was corrected in the log

- **Found by:** the simulator, with seed 930100320.
- **How it showed:** One sample had two versions, and its firing had aborted with "a restart of a site", although only the leadership had moved.
- **Cause:** The new leader had been cut off during a backward step of 50 ms and its correction. A replica adopts a logged backward step only after 500 ms, in case it measures
  that step itself. Until then it counts as discontinuous, so its election expired the site's readings. The publisher's resent sample was then stored again, as documented.
- **Fix:** A replica adopts a backward step at once if the log also has a forward step of that size which it has not measured. Nothing is left to measure then.
- **Failed attempt:** Excusing only the missed forward step at the election. The expiry came from the first entry of the term, so the test still failed.
- **Tests:** `engine.MissedStepTest.ReadingSurvivesIfTheNextLeaderMissedALoggedStepAndItsLoggedCorrection`.
- **Cost:** None.
