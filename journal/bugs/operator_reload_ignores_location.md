# A reloaded location made the leadership oscillate

- **Found by:** the model tester for operators.
- **How it showed:** After the home location moved to another replica, two replicas handed over to each other every 5 s.
- **Cause:** The preferred leader was computed only at a start.
- **Fix:** A reload computes it again.
- **Tests:** `engine.CutSpreadLeaderTest.LeadershipFollowsAReloadedLocation`; script `operator_reload_ignores_location`.
- **Cost:** None.
