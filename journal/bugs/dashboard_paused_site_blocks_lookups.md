# Lookups at a silent site blocked the others

- **Found by:** the model tester for the dashboard
- **How it showed:** With four pages on a paused site, a fifth got "too many timeline lookups".
- **Cause:** Lookups block, and shared three threads.
- **Fix:** The server has a thread for each of its 128 connections.
- **Tests:** `dashboard.reports`; script `dashboard_paused_site_blocks_lookups`.
- **Cost:** 125 more threads, which are idle.
