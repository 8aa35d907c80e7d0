# A committed trip reached its actuator seconds late

- **Found by:** the model testers for the commit protocol and stress.
- **How it showed:** A write of criticality 0 waited for a lock at another site. Later commits on its row reached the
  change stream only when it ended, and from the 2,528th on they were refused.
- **Cause:** Writes apply in serial order, and nothing preempted an undecided intent before a committed one.
- **Fix:** `DelayedWriteMonitor` preempts a less critical intent once it is overdue, and an equally critical one with
  a later deadline when the committed write's deadline requires it. A vote on a full row preempts less critical
  intents and waits, instead of being refused.
- **Rejected:** Preempting at every vote, which would restart healthy work on every busy row. Moving the intent to a
  later timestamp, which needs its home's consent and a log record. A timer for each commit, whose scans are quadratic
  on a busy row.
- **Tests:** `engine.PriorityInversionTest.*Change` and `FullRowPreemptsMinorWorkInsteadOfRefusing`; scripts
  `history_critical_change_delayed`, `stress_waiting_intent_blocks_row`.
  `LargeRequestTest.OneOutcomeReleasesMoreWritesThanFitInALogEntry` needs an intent that stays, so that one now has
  criticality 1.
- **Cost:** A writer that waits long restarts when others commit on its rows, and aborts after 32 attempts, or at once
  if it is interactive.
