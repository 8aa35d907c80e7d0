# A leader that could not log a forward clock step expired all readings at its next election

- **Found by:** the model tester that checked the storage and backup fixes.
- **How it showed:** A reading with `valid_for` of one hour had "expired with a restart of its site" after a leadership
  transfer.
- **Cause:** A replica compares the logged forward steps with those that it measured. A former leader took the baseline
  of that comparison after it stepped down, so its successor's record of the step looked like a missed step. Also, a
  successor could log earlier steps a second time.
- **Fix:** Each replica keeps its own sum of the forward steps, aligned with the log, and a leader logs that sum instead of
  adding each step to the logged one. A new leader that adopts a step which it has not measured does not count it again if it
  measures it within 2 s.
- **Failed attempts:** Taking the baseline when a leader starts to serve failed at the script's second step. Logging at most
  the steps since the log last passed all of them still failed in most runs: a stalled follower receives the record, measures
  the step later and logs it again. Subtracting recently logged steps at the election left 8 of 25 runs failing.
- **Tests:** `engine.MissedStepTest.ReadingSurvivesTheReturnOfALeaderThatCouldNotLogAStep`, `site.LateMeasurementTest`;
  script `clock_former_leader_expires_readings`.
- **Cost:** A further forward step within those 2 s is logged short by the adopted one.
