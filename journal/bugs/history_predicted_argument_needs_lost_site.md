# A rule's predicted argument named a lost site

- **Found by:** the model tester for locks and speculation.
- **How it showed:** 5 of 5 local sheds were refused during the outage of a site that they do not use.
- **Cause:** Only a predicted condition marked its attempt as speculative, not a predicted value, so the refusal was final.
- **Fix:** A predicted value marks it too.
- **Tests:** `engine.PredictionRepairTest.PredictedArgumentOfARuleNeedsNoLostSite`; script `history_predicted_argument_needs_lost_site`.
- **Cost:** Such an attempt yields to locks, as one with a predicted branch does.
