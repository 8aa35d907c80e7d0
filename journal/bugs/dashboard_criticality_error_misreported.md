# A failed criticality expression was reported as absent

- **Found by:** the model tester for the dashboard
- **How it showed:** After a division by zero, the explanation said "the rule gave none or NULL".
- **Cause:** The outcome recorded both as `inherited`.
- **Fix:** `criticality_source` has the value `failed`.
- **Tests:** `dashboard.reports`; script `dashboard_criticality_error_misreported`.
- **Cost:** A new value in outcomes.
