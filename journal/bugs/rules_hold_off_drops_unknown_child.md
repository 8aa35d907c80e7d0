# An episode ended while the result of a child was unknown

- **Found by:** the model tester for the core.
- **How it showed:** After a 2 s pause of a child's site, a rule without a condition never retried it: under a hold-off, or if its check had another home and marked its order.
- **Cause:** An unknown child satisfied the episode, which a hold-off then replaced. A remote root sent its plan only with its final result, so a probe saw the mark.
- **Fix:** An episode with a plan and an unknown member lasts for its hold-off. The home sends the plan with the unknown result, and the sensor's site logs it.
- **Tests:** `engine.RemoteRetryTest.HoldOffDoesNot*` and `ProbeDoesNotSee*`; scripts `rules_hold_off_drops_unknown_child`, `rules_probe_ends_episode_of_remote_root`.
- **Cost:** The plan is sent with each report of an unknown result.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
