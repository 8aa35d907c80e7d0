# Readings that the previous leader had stored counted as ignored

- **Found by:** the load tests of large publications, and left open then.
- **How it showed:** After a leader change, `COPY` reported fewer rows than it had stored.
- **Cause:** The new leader could not tell a resent request from a duplicate publication.
- **Fix:** `Publish` names the term in which it was built. A later term counts a row as accepted if it equals its
  sensor's stored sample. A row whose sensor has a newer sample by then still counts as ignored, as a reordered one
  does.
- **Tests:** `engine.LateRequestTest.ReadingsThatThePreviousLeaderStoredCountAsAccepted`.
- **Cost:** One field in `Publish`.
