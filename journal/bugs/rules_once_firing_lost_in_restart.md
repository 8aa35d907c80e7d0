# A restart cancelled the only firing of a `once` rule

- **Found by:** the model tester for the docs.
- **How it showed:** A restart of the site expired the reading of a waiting firing. The overload lasted, and the line never tripped.
- **Cause:** The episode counted a firing that the site itself had made void.
- **Fix:** If a member of the firing fails with its reading expired by a restart, and none has written, the next sample fires again.
  That outcome always has a message that names the restart, whatever its reason.
- **Failed attempt:** The same fix failed `P4.repeat_once` or `P4.hysteresis` in 7 of 351 seeds, and was undone. Those checks counted outcomes, as the promise
  did, so the promise had to change: it now excludes such a firing. The simulator and the audit allow a repeat only after that message and without a write, and
  the new `P4.once_resumes` requires it. `P4.interruption_needs_restart` checks that message against the injected faults.
- **Found in the fix** by its model tester: another home did not report the interruption, and an episode from an older snapshot, which lacks its writes, acted twice.
  Scripts: `rules_once_remote_firing_lost_in_restart`, `rules_once_firing_repeats_after_upgrade`.
- **Rejected:** Letting the firing wait for the next sample. A restart outlasts most deadlines, and the arguments are from the expired one.
- **Limit:** Any other failure, such as a missed deadline or a lost remote site, is the firing's outcome. `until_committed` retries those.
- **Tests:** `engine.InterruptedFiringTest`; script `rules_once_firing_lost_in_restart`.
- **Cost:** A subscriber can see two outcomes of a `once` rule in an episode, of which the first is aborted or refused.
