# `COPY TO` through the extended protocol was incomplete

- **Found by:** the model tester for SQL and the clients
- **How it showed:** A binary export had no trailer, and no format had CopyDone. Commit 825fe29 had both.
- **Cause:** A change for prepared statements made another writer complete the command, which did not know of the
  COPY.
- **Fix:** The writer that began the COPY ends it.
- **Tests:** `interfaces.commit_report`; script `gateway_extended_copy_lacks_trailer`.
- **Cost:** None.
