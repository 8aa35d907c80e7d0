# A forward step while the whole cluster was stopped ended its hold-offs

- **Found by:** A model's review of the manual, which listed it as a limit.
- **How it showed:** The only site restarted without a reboot and with its clock an hour ahead. A rule acted again seconds into a hold-off of 30 minutes.
- **Cause:** Only running neighbors could show such a step.
- **Fix:** A leader logs its machine's boot id, and the site's step-free time minus its monotonic clock. A leader of a restarted site with the
  same boot id logs any growth of that difference as a forward step, up to the apparent downtime.
- **Invariant:** Within one boot the monotonic clock never steps, so that difference changes only by a step that nobody has counted.
- **Limit:** After a reboot nothing shows the step, [whatever the design](clock_limits.md). Only leaders write to the log, so a new leader on another machine than
  the last one also has only the neighbors' evidence.
- **Tests:** `engine.Steps/RestartWithoutRebootTest`; the script of this name.
- **Cost:** One record in each term, and another for each 10 ms of drift.
