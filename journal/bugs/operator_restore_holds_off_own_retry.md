# A restored episode held off its own retries

- **Found by:** the model tester for the operator's tools.
- **How it showed:** Each retry of a failed key aborted with `held_off` for an hour.
- **Cause:** The restore moved the episode's start before every sample that can arrive, and the start names the hold-off's owner.
- **Fix:** The start moves by whole seconds, and the episode keeps their number in a field that only pending episodes used. The
  owner has the original start.
- **Rejected:** Keeping the start, which ends the episode if the old clocks were ahead. Rewriting the owner, which a recovery
  cannot do at the surviving sites.
- **Tests:** `engine.All/ContinuationTest.RetryIsNotHeldOffByItsOwnEpisode/*`; script `operator_restore_holds_off_own_retry`.
- **Cost:** None.
