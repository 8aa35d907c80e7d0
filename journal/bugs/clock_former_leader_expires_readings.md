# A leader that could not log a forward clock step expired all readings at its next election

- **Found by:** the model tester that checked the storage and backup fixes.
- **How it showed:** A reading with `valid_for` of one hour had "expired with a restart of its site" after a leadership
  transfer.
- **Cause:** A replica compares the logged forward steps with those that it measured. A former leader took the baseline
  of that comparison after it stepped down, so its successor's record of the step looked like a missed step. Also, a
  successor could log earlier steps a second time.
- **Fix:** A leader takes the baseline when it starts to serve. That alone failed at the script's second step. So a new
  leader also logs at most the steps that it measured since the log last passed all of them.
- **Tests:** `engine.MissedStepTest.ReadingSurvivesTheReturnOfALeaderThatCouldNotLogAStep`; script
  `clock_former_leader_expires_readings`.
- **Cost:** None known.
- **Still open:** The script still fails in most runs. A stalled follower receives the leader's record, measures the step
  later, and logs it again: at its election, or as the leader. The former leader counts that as a missed step.
- **Failed attempt:** Subtracting recently logged steps at the election left the second case, and 8 of 25 runs failed.
  Subtracting them on the leader too could hide a later missed step, and keep an expired reading. Neither was kept.
