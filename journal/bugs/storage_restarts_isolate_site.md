# Five restarts isolated a site from one that is not its neighbor

- **Found by:** the model tester for storage.
- **How it showed:** Every transaction between the two was refused with `site_unreachable`.
- **Cause:** A message names the last four runs. The receiver dropped the heartbeat before it became a contact, so it
  never sent the echo that proves the history.
- **Fix:** A leader answers a heartbeat whose point it rejects with its echo. That also tells a rolled-back site
  sooner.
- **Tests:** `engine.DistantSiteTest`; script `storage_restarts_isolate_site`.
- **Cost:** None.
