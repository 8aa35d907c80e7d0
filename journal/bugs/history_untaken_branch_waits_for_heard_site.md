# An untaken branch waited for a site that was heard but did not answer

- **Found by:** the model tester for locks and speculation.
- **How it showed:** 3 of 3 local trips missed their deadline after a one-way cut, or after another site had lost its majority.
- **Cause:** A predicted round counted as stalled only if its shard was silent or distant.
- **Fix:** It also does after a quarter of the time to the control point, if the rest suffices for a confirmation and a new attempt, and the shard reports no overload.
- **Tests:** `engine.PredictionRepairTest.UntakenBranchAwaitsNoSiteThatIsOnlyHeard`; script `history_untaken_branch_waits_for_heard_site`.
- **Cost:** A right prediction at a slow site starts again once.
