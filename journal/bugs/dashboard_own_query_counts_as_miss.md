# The dashboard's own query counted as a miss

- **Found by:** the model tester for the dashboard
- **How it showed:** After a pause of an idle site, the page showed a missed action.
- **Cause:** It read `firmdb_rule_warnings` in a transaction.
- **Fix:** A leader's status has up to 10 rule warnings, and the dashboard runs no transaction.
- **Tests:** `dashboard.reports`; script `dashboard_own_query_counts_as_miss`.
- **Cost:** None.
- **After an independent test:** the first version gave the warnings to every role. They now need `SELECT` on the
  table (`SystemTableTest`; script `operator_status_reveals_rule_warnings`).
