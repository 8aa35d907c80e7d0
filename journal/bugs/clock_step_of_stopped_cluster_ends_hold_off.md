# A forward step while the whole cluster was stopped ended its hold-offs

- **Found by:** A model's review of the manual, which listed it as a limit.
- **How it showed:** The only site restarted without a reboot and with its clock an hour ahead. A rule acted again seconds into a hold-off of 30 minutes.
- **Cause:** Only running neighbors could show such a step.
- **Fix:** The replicas tell each other their boot ids and monotonic clocks. The leader logs the site's step-free time minus each of those clocks. A leader of a restarted site with a
  logged boot id logs any growth of that difference as a forward step, up to the apparent downtime.
- **Invariant:** Within one boot the monotonic clock never steps, so that difference changes only by a step that nobody has counted.
- **Limit:** After a reboot nothing shows the step, [whatever the design](clock_limits.md).
- **Failed attempt:** Logging only the leader's own clock. Another replica can win the election after the restart.
- **Follow-up:** The model tester for this fix showed that the step was dated without the logged backward steps, and so capped by too short a downtime.
- **Tests:** `engine.Steps/RestartWithoutRebootTest`, `WrongClockTest.HoldOffOutlastsTheCorrectionOfABackwardStepDuringADowntime`; the script of this name, and
  `clock_correction_at_restart_ends_hold_off`.
- **Cost:** One message a second from each replica to each other one. One record for each machine in each term, and another for each 10 ms of drift.
