# A site without the new catalog used readings past a shortened `valid_for`

- **Found by:** a model's review of the manual, which listed it as a limit.
- **How it showed:** A home that had not compiled `SET (valid_for = '200ms')` committed on a 1 s old reading of a site that had.
- **Cause:** Only the home's catalog decided freshness.
- **Fix:** A read names its catalog version. A site with a later one returns its `valid_for` for the tables read, and the shorter applies.
- **What remains:** If neither the home nor the reading's site has the version, nobody involved can know of it. `ALTER TABLE` names those sites.
- **Tests:** `engine.SkippedDataTest.ShorterValidityOfTheReadingsSiteBindsAHomeWithoutIt`.
- **Cost:** One more field in `Read` and in `ReadReply`.
