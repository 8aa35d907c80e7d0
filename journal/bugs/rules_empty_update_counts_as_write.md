# An UPDATE of no row satisfied the episode and started the hold-off

- **Found by:** the model tester for rules.
- **How it showed:** The rule did not act once the row existed, and another sensor of its group was held off.
- **Cause:** An update by key is an intent, which counted as a write whether or not its row existed.
- **Fix:** If nothing else shows that such a transaction changes a row, it guards that one exists. A missing row makes it run again with exact reads.
- **Rejected:** Exact reads for every action, which cost a round trip. A flag in the vote, which comes too late for the hold-off's row.
- **Tests:** `engine.SilentRuleTest.UpdateOfAMissingRow*`; script `rules_empty_update_counts_as_write`.
- **Cost:** One guard in such a transaction, and a restart if the row is missing.
