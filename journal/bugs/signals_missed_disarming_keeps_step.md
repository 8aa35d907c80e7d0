# A step survived a disarming that was undone before its site saw it

- **Found by:** the model tester that followed the known leads.
- **How it showed:** A reclosure ran although its site had received `disarm_rule` and `arm_rule` 6 s earlier, after a cut or in one transaction.
- **Cause:** The scheduler looked only at the present state, and sites exchanged only each rule's latest change.
- **Fix:** A page has each rule's history. A step stores the date of the latest arming that its source knew. A disarming from that date on cancels it, unless the
  following arming is dated over 2 s before the scheduling, which is the most by which connected sites' clocks differ. A catalog version that has the rule disabled
  cancels it likewise, among the up to 128 that the node has compiled.
- **Failed attempts and rejected fixes:** A count of disarmings would cancel the steps that a cut-off site schedules long after the rule was armed again. Comparing only
  dates would let one arming with a future date cancel all steps until then.
- **Tests:** `engine.StepSafetyTest.DisarmingAndArmingInOneTransactionCancelsItAtEverySite`, `SiteThatMissedADisarmingCancelsOnlyTheEarlierSteps` and
  `SiteThatMissedADisablingCancelsIt`; script `signals_missed_disarming_keeps_step`.
- **Cost:** A page has up to 32 changes of a rule. A node that restarts compiles only the latest catalog, so it does not see a rule that was disabled and enabled again
  while it was down.
