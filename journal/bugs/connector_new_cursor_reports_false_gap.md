# A new cursor at a site with several shards reported a false gap

- **Found by:** The model tester for the fixes of the connectors.
- **How it showed:** A primary and a standby that started together reported a `gap`. So did an upgraded connector whose cursor the previous
  release had created on new nodes.
- **Cause:** A subscription that finds an unconfirmed cursor cannot tell whether its creator is still running, and a client of version 7
  never confirms one.
- **Fix:** In part. A shard marks a cursor as unconfirmed unless it knows that the client has version 7. The simultaneous start is open, and
  the manual lists it as a cause of a gap.
- **Rejected:** Reporting no gap if no shard has confirmed the cursor. That is also the state after a creation that has failed halfway,
  where commands are skipped (`PartialCursorTest.CursorThatOneShardDidNotCreateHasAGap`).
- **Tests:** The script shows the open part. The fix was checked by hand with the previous release as the client.
- **Cost:** A cursor that a client of version 7 has created at only some shards is not detected once that client completes it.
