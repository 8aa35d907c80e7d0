# Readings that the previous leader had stored counted as ignored

- **Found by:** the load tests of large publications, and left open then.
- **How it showed:** After a leader change, `COPY` reported fewer rows than it had stored.
- **Cause:** The new leader could not tell a resent request from a duplicate publication.
- **Fix:** `Publish` names the term in which it was built. A later term counts a row as accepted if it equals one of its
  sensor's 256 newest readable versions. The first fix compared only the latest. A row that left no such version, because
  a backlog replaced it or the version is collected, cannot be told from a late one, and counts as ignored.
- **Tests:** `engine.LateRequestTest.ReadingsThatThePreviousLeaderStoredCountAsAccepted` and
  `StoredReadingThatANewerOneHasReplacedCountsAsAccepted`.
- **Cost:** One field in `Publish`.
