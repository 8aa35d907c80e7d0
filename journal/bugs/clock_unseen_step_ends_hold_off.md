# A forward step during a site's downtime ended its hold-offs

- **Found by:** a model's review of the manual, which listed it as a limit.
- **How it showed:** A site restarted with its clock an hour ahead, and a rule acted again seconds into a hold-off of 30 minutes.
- **Cause:** No replica had measured the step, so it counted as downtime.
- **Fix:** The echoes that a restarted site waits for carry each neighbor's time and last forward step. The median of what they imply is
  logged as a forward step, up to the apparent downtime.
- **Tests:** `engine.Sites/UnseenStepTest`; script `clock_unseen_step_ends_hold_off`.
- **Without a running neighbor:** see [the next fix](clock_step_of_stopped_cluster_ends_hold_off.md).
- **Cost:** One byte in each heartbeat. A site that is ahead of its neighbors at a restart does not count that much of its downtime.
