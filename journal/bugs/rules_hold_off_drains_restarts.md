# Children under a hold-off aborted on an idle site

- **Found by:** the model tester for the rules.
- **How it showed:** With 24 children for each firing, about a quarter of 9,600 children aborted with `conflict`.
- **Cause:** All but one of them must run twice. A restart took twice what a transaction added to the budget, even without any load.
- **Fix:** While a site sheds nothing, a transaction's first restart needs no budget. That covers every planned second run, such as
  the fallback to exact reads.
- **Not chosen:** A refill with time has no right rate. An exemption for hold-offs misses the other planned restarts.
- **Tests:** `engine.EarlyChildTest.ChildrenUnderAHoldOffAllCommitOnAnIdleSite`; script `rules_hold_off_aborts_siblings`.
- **Cost:** Conflicts can double the attempts before the budget applies, where they could add half. Under shedding nothing changes.
