# An added site fired a rule that was disarmed everywhere

- **Found by:** a model tester for the operator's tools.
- **How it showed:** A site was added 20 ms away, after 1,500 other rules had been disarmed and armed. It fired a disarmed timer rule,
  whose action committed. A returning site did the same with a rule that was created and disarmed in its absence.
- **Cause:** The catalog and the pages of arming changes were fetched independently, and a rule without a change is armed.
- **Fix:** A site requests a peer's catalog only once it has the changes that the same heartbeat announces.
- **Tests:** `engine.ArmingConfirmationTest.SiteLearnsThatARuleIsDisarmedBeforeItLearnsTheRule`; script
  `operator_added_site_fires_disarmed_rule`.
- **Cost:** A new leader that is behind in definitions waits one round trip for each 256 changed rules, and a heartbeat.
