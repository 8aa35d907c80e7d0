# COPY of readings needed the home site

- **Found by:** The model tester for the gateway.
- **How it showed:** With the session's home site down, each frame waited 10 s and reached no healthy site.
- **Cause:** `COPY` always fetched the catalog from the home site.
- **Fix:** For a reading table it uses the cached catalog once a fetch has been unanswered for 200 ms, and without waiting until the home site answers again.
  The sites refuse the rows if that table has been replaced.
- **Tests:** `interfaces.unreachable_site`, and the script.
- **Cost:** `COPY FROM` into a durable table fetches the schema twice.
