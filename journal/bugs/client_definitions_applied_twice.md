# A DDL script ran twice, or after its error

- **Found by:** the model testers for the clients.
- **How it showed:** A resent `DROP TABLE IF EXISTS; CREATE TABLE` deleted a confirmed row. With 4,000 calls
  outstanding, some got "already exists" for their own rule.
- **Cause:** The site remembered only the last 256 applied scripts, and the last 256 failed ones.
- **Fix:** `Define` has the client's timeout. A `ScriptRecord` in the entry of the last chunk keeps the script's id
  for that long plus 60 s, on a clock that no step changes. The leader keeps a failure for as long.
- **Rejected:** A longer list in the catalog's head: each version copies it to every site. Answering unknown below
  the newest forgotten deadline: a clock correction would then block DDL.
- **Tests:** `engine.LateRequestTest.ScriptRunsOnceAfterManyOthers`, `FailedScriptStaysFailedAfterManyOthers`;
  scripts `client_definitions_applied_twice`, `client_concurrent_definitions_repeat`,
  `client_failed_definitions_applied_later`.
- **Cost:** One record and snapshot item for each recent script at site 0.
