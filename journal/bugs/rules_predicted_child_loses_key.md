# A predicted child's descendant wrote under the wrong key

- **Found by:** the model tester for the leads.
- **How it showed:** Without a fault, a retry shed the load a second time.
- **Cause:** A prediction does not evaluate `idempotency_key`, and adoption kept the predicted link. The grandchild wrote under the default key, so the real key counted as `no_write`.
- **Fix:** Adoption gives the child the key of the logged firing. A child that has built descendants with another key starts again.
- **Rejected:** Evaluating the key in the prediction is not enough, because another branch can trigger the same call with another key.
- **Tests:** `engine.LastingOverloadTest.DescendantsOfPredictedChildren*`; script `rules_predicted_child_loses_key`.
- **Cost:** A keyed child that both writes and triggers is no longer adopted, so it takes one more round trip.
