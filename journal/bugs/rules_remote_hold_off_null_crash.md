# A NULL hold-off group killed the leader, and the aborted firing committed elsewhere

- **Found by:** the model tester for rules.
- **How it showed:** With `site =>` another site, one sample gave an abort at the sensor's site, a commit of the same id at the other, and a SIGSEGV.
- **Cause:** The hold-off was evaluated after the firing had got its home, and the sensor's site then recorded the outcome of a firing that it also handed over.
- **Fix:** A firing that has failed in any way stays at the sensor's site. `end_firing` asserts that.
- **Tests:** `engine.RuleErrorTest.InvalidHoldOff*`; script `rules_remote_hold_off_null_crash`.
- **Cost:** None.
