# The dashboard's own query counted as a miss

- **Found by:** the model tester for the dashboard
- **How it showed:** After a pause of an idle site, the page showed a missed action.
- **Cause:** It read `firmdb_rule_warnings` in a transaction.
- **Fix:** A leader's status has up to 10 rule warnings, and the dashboard runs no transaction.
- **Tests:** `dashboard.reports`; script `dashboard_own_query_counts_as_miss`.
- **Cost:** Any role can read those warnings, which name a rule and a duration.
