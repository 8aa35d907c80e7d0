# An expiry rule that was armed again stayed silent

- **Found by:** the model tester for the core.
- **How it showed:** The sensor was still silent after the arming, and the rule did not fire.
- **Cause:** Only a sample ended the episode of a disarmed rule.
- **Fix:** An expiry event ends those of the disarmed and disabled expiry rules.
- **Tests:** `engine.EpisodeContinuityTest.ExpiryRule*`; script `rules_rearmed_expiry_rule_stays_silent`.
- **Cost:** One lookup for each expiry event.
