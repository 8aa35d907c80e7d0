# An open transaction showed as `no_record`

- **Found by:** the model tester for the dashboard
- **How it showed:** The page and `firmdb explain` had no record of a transaction that then committed.
- **Cause:** `get_outcome` gives `in_progress` both for a running transaction and for an unknown id before its
  deadline.
- **Fix:** The reply for a running transaction has its deadline, and the report says `in_progress` for it.
- **Tests:** `dashboard.reports`; script `dashboard_open_transaction_has_no_record`.
- **Cost:** None.
