# The timeline missed a critical action

- **Found by:** the model tester for the dashboard
- **How it showed:** With 200 routine actions a second, 6 of 10 critical ones never appeared.
- **Cause:** The dashboard read only a site's last 64 outcomes.
- **Fix:** A node's status has its last action for each criticality and reason, and the dashboard chooses among those.
  It no longer subscribes to streams.
- **Rejected:** Following the streams, which sends every outcome again during a storm.
- **Tests:** `dashboard.reports`, `ActionSampler.*`; script `dashboard_timeline_omits_critical_action`.
  `ActivityTracker.RanksOnlySitesWithNewOutcomes` went with the code that it tested.
- **Cost:** One hash map update for each triggered transaction, and 30 bytes of status for each combination that has
  occurred.
