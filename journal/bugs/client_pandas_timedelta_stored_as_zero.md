# A pandas 2 `Timedelta` was stored as zero

- **Found by:** the model tester for SQL and the clients
- **How it showed:** The difference of two timestamps 15 minutes apart became `00:00:00`.
- **Cause:** The client read the C fields, which pandas 2 leaves zero at coarse resolutions.
- **Fix:** It reads the attributes of a subclass. Timestamps use the same function.
- **Tests:** `interfaces.commit_report`; script `client_pandas_timedelta_stored_as_zero`.
- **Cost:** Three attribute lookups for each value of a subclass.
