# An isolated site served its old disks to a client that knew better

- **Found by:** a model tester for storage.
- **How it showed:** A site moved to other disks one replica at a time and committed a row. It then started on the old disks with its links
  cut, and committed a read without that row. The client that had written the row noticed the loss, and continued.
- **Cause:** Those disks are untouched originals, and only a neighbor's echo could stop a site.
- **Fix:** Until a leader has an echo from a neighbor, a client's history point counts as one. Its role must be able to write, and an operator's
  `--clear-rollback` or `--accept-unverified-files` overrides it.
- **Rejected:** Letting a client stop any site. After a return of the whole cluster to copies, every running client would stop it.
- **Tests:** `engine.UnverifiedFilesTest.ClientThatHasSeenLaterCommitsStopsAnIsolatedSiteOnSnapshots`; script
  `storage_moved_site_serves_old_disks`, also with `client`.
- **Cost:** If a whole cluster returns to unmarked snapshots while its clients run, a site that starts 500 ms before all its neighbors needs
  `--clear-rollback`.

## What no design can detect

A site acts only on its disks, its memory, its clocks and the messages that it receives. In each row these are equal in both executions,
and the site must serve in the second.

| It has lost commits | It has lost none |
|---|---|
| It starts on disk snapshots or old disks, and hears no neighbor and no client that saw later commits. | It lost power when the snapshot was taken, and starts in isolation. |
| Its machines are restored with their memory, their clocks are not set, and it hears nobody. | It is cut off at the moment of the snapshot. |
| One replica remains from an erased cluster, and no site is entirely new. | Each site has lost the other replicas' disks, and continues from the one that is left. |
