# A remote action that failed, or whose result was unknown, counted as done

- **Found by:** the model tester for rules.
- **How it showed:** After a 2 s pause of the action's site, or leader restarts at the sensor's site, the rule never acted in that overload.
  A failed child of a rule with `site =>` was never retried if its sibling had written.
- **Cause:** The result was one value for the whole family, and was kept only in the leader's memory until it was first sent. A repeated
  handoff and a timeout both meant "written".
- **Fix:** The home replicates each family's progress by position until the source has logged it and sent a `HandoffRelease`. A timeout marks
  the position as unknown: the sensor's order and the siblings stop waiting, but it is not fired again until its result arrives.
- **Rejected:** Asking the outcome store, which evicts, and where `committed` does not mean written. Releasing by the lowest open sequence:
  one family that waits for a dead site would keep all later results.
- **Tests:** `engine.RemoteRetryTest`, `engine.*RemoteResultTest`; scripts `rules_remote_root_skips_retry`, `rules_paused_site_counts_as_written`,
  `rules_failover_satisfies_remote_check`.
- **Cost:** One more message and log record for each handoff that descends from a sensor's firing, after its outcome. An action that was handed to a
  site just before that site was lost is not retried until it returns, since it may have committed.
