# A new gateway session rejected an added site

- **Found by:** The model tester for the gateway.
- **How it showed:** Readings and `COPY` for a new site failed for as long as an older session of the role was open.
- **Cause:** Sessions of one role and home site share a client, whose sites are fixed.
- **Fix:** A login gets a new client if the cluster file has more sites than the shared one. Older sessions keep theirs.
- **Tests:** `interfaces.login`, and the script.
- **Cost:** Each login reads the cluster file.
