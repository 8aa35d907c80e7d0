# A step stayed at its parent's site after its own site had returned

- **Found by:** the model tester for signals.
- **How it showed:** Site 1 was silent for 0.7 s at the scheduling. Its step was lost with site 0, 5 s later.
- **Cause:** A child stays at its parent's home if its site is silent, and nothing moved it later.
- **Fix:** The scheduler watches the requested sites of such steps. When one is heard again, a `StepMoveRecord` replaces the step by one with that home, which is handed
  over as usual.
- **Failed attempts and rejected fixes:** Always handing a step over would lose its contingency if its site never returns.
- **Tests:** `engine.StepSafetyTest.StepOfASilentSiteMovesThereWhenItReturns` and `StepOfALostSiteRunsItsContingency`; script `signals_step_stays_at_parent_site`.
- **Cost:** One record, from cluster version 8.
