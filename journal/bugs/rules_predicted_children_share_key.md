# Two predicted children shared one key

- **Found by:** the model tester for the leads.
- **How it showed:** One feeder never shed, and the report said that another transaction with its key had written.
- **Cause:** That of [rules_predicted_child_loses_key](rules_predicted_child_loses_key.md). Both children got the procedure's default key.
- **Fix:** The same.
- **Tests:** `engine.LastingOverloadTest.DescendantsOfPredictedChildren*`; script `rules_predicted_children_share_key`.
- **Cost:** None beyond that.
