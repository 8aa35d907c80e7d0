# A number that a subscriber stored was valid again after a return to copies

- **Found by:** a review of the stream origins.
- **How it showed:** Every site returned to copies of its files. Once the stream had grown past the stored number,
  that number was accepted, and the records before it were skipped without a gap.
- **Cause:** The copies have the same origins, so the streams reused the lost numbers.
- **Fix:** A site [recognizes copied files](storage_isolated_site_serves_older_copy.md). Before it serves them, it
  moves its streams and cursors to new random origins.
- **Rejected:** The first analysis found no fix, because it took a start from a copy for the same as a restart. The
  bytes are the same, but the files' birth times are not. A jump of the numbers at every restart of a site would break
  each program that relies on consecutive numbers.
- **Tests:** `engine.UnverifiedFilesTest.ReturnToCopiesInvalidatesStoredNumbersAndKeepsCursors`; script
  `client_stored_sequence_after_copies`.
- **Cost:** Stored numbers also fail after most replicas of a site were moved to other disks at once. A disk snapshot
  is not recognized.
