# A trip missed its deadline behind an older firing that it had fenced

- **Found by:** the model tester for the fence. It was a regression of [that fix](rules_old_reset_overwrites_trip.md).
- **How it showed:** A reset of criticality 3 had the breaker site's vote when its home paused. The trip of criticality 15 aborted with `deadline_missed`, and the reset with `superseded`.
- **Cause:** The reset could commit up to 200 ms above that vote, doubled by each of its attempts, and the trip's vote waited until the clock had passed that bound.
- **Fix:** A new fence advances the site's clock to the bound, so nothing waits. The bound [no longer grows](rules_fences_accumulate_clock_lead.md). An attempt that exceeds it no longer runs again: every
  participant validates it, and one with a fence against it rejects it.
- **Invariant:** Once a site has raised a fence, each covered attempt that writes there aborts or commits at or below the site's clock. One that has not voted is refused.
  One that has voted stays within its bound or needs this site's validation, which advanced the clock if it came first and is rejected otherwise.
  The entry with the fence has a ceiling above that clock, so this holds for later leaders too.
- **Rejected:** Dropping the older firing's write at the participant would commit only a part of it. Validating every attempt would cost each remote trip a round trip that its deadline may lack.
- **Tests:** `engine.FenceTest.OlderFiring*`, which now check the first trip, and `AttemptThatExceedsItsLeadCommitsWithoutAFence`; script `rules_fenced_intent_blocks_trip`.
- **Cost:** When a fence meets an undecided attempt, the site's timestamps can lead real time by up to 150 ms. Until its next message reaches another site, a
  different client there can read a snapshot that lacks the site's latest commits.

## Limit

A trip whose result depends on the older firing's undecided write still waits for that outcome, as every reader does. No protocol can avoid that:

1. The site has voted yes and cannot reach a quorum of the deciders. It cannot distinguish a run in which the older firing has committed at its other sites from one in which it has aborted.
2. If it has committed, atomicity requires its write here, and the order of firings requires that the trip follows it. So a serializable trip must read the new value.
3. If it has aborted, the trip must read the old value. Any answer before the outcome is wrong in one of the two runs.

The trip therefore waits, and at worst fails with `deadline_missed`, which starts its contingency and its retry. That is safer than reporting a commit that is then overwritten.
For the same reason a blind trip commits on time, but the change stream, which is in serial order, shows it only after that outcome. With two witnesses,
recovery ends the wait soon after the older firing's home falls silent.
