# Any local user read transactions' arguments on the dashboard

- **Found by:** a model's review of the manual, which listed it as a limit.
- **How it showed:** `/api/timeline/ID` answered everyone with the administrator's certificate.
- **Cause:** The dashboard had no authentication.
- **Fix:** Timelines need the token in `dashboard.token`. Counts, health and `/metrics` stay open.
- **Rejected:** A token in the printed URL, which would end up in logs and browser histories.
- **Tests:** `dashboard.endpoints` (`test_timeline_needs_the_access_token`).
- **Cost:** The token is entered once for each browser tab.
