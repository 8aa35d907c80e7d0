# Copies with a late `STATUS` overwrote the current files

- **Found by:** The full run of the fault tests, in which `storage_waiting_site_erases_current_files` failed once in nine runs.
- **How it showed:** One replica stayed `recovering`. Twelve further runs passed. With a random delay of up to 0.5, 0.8 or 1.2 s before each rename of `STATUS`,
  `BRANCH` and `IDENTITY`, 4 of 10 failed; with up to 0.3 s, none of 6. In one, two current logs were overwritten.
- **Cause:** `STATUS` is written in the background. Copies elect a leader, which raises the terms in their logs, before they have stored the
  [branch](storage_rolled_back_site_erases_current_files.md) that separates them from the current files.
- **Fix:** A restarted replica's probe names the end of its log. On verified files, it ignores the reply of an unverified peer whose log would replace that entry.
- **Invariant:** Without a floor a replica accepts no entry, so unverified files never truncate a verified log at its restart.
- **Tests:** `engine.UnverifiedFilesTest.CopiesThatHaveNotStoredTheirBranchKeepOffTheCurrentFiles`.
- **Cost:** Two bytes for each probe. If most directories are copies, an original with an uncommitted entry that the others replace must be emptied.
- **Still open:** Directories that were stopped before `STATUS` said `verified` count as copies. If one returns beside an outdated peer, the site starts a branch
  without that replica, whose current directory then stays `recovering`. That was the failure of one traced run, with the same roles as the first.
