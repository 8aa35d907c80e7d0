# The page showed outdated results

- **Found by:** the model tester for the dashboard
- **How it showed:** A new id had the previous one's result for 2 s, and its decision time for 500 ms. With the
  dashboard paused, the page said healthy for 5 s.
- **Cause:** Each element changed only when its own request ended.
- **Fix:** A selection clears the timeline, the decision time is rendered with the timeline, and a request that takes
  1.5 s marks the page.
- **Tests:** `dashboard.browser`; scripts `dashboard_lookup_keeps_previous_result`, `dashboard_previous_decision_time`
  and `dashboard_stale_page_stays_healthy`.
- **Cost:** None.
