# A hold-off cancelled the retry of a failed child

- **Found by:** the model testers for the retry fixes and for the core.
- **How it showed:** A rule without a condition did not retry a failed child: after normal samples for longer than the hold-off, from the
  second hold-off of an overload on, or for good if its check saw its own mark.
- **Cause:** An unsatisfied episode ended once it was older than the hold-off, counted from its first sample. The next episode knew
  nothing of the failed child.
- **Fix:** The episode has the event time of its latest write, and the hold-off counts from that. The episode is then renewed instead of
  ended: it suspends the failed children of a root that has written, and resumes their retry unless the new firing triggers the same procedure.
  At first any other child cancelled it (`rules_renewal_drops_failed_child`), and so did a second renewal
  (`rules_second_renewal_drops_failed_child`).
- **Failed attempt:** 02b207d restarted the episode at each sample until something had written or failed. That missed conditions on key
  columns, and children that were only held off.
- **Rejected:** Deciding by a probe whether to end the episode. A check that also updates a status row would always end it.
- **Tests:** `engine.*GeneratedRetryTest`, `engine.*RetryTest.HoldOffDoesNotCancelTheRetryAfterNormalSamples`; scripts `rules_hold_off_cancels_retry`,
  `rules_key_condition_hold_off_cancels_retry`, `rules_held_off_episode_cancels_retry`.
- **Cost:** Two fields in an episode. While a child that its check's mark hides keeps failing, only every second sample retries it.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
