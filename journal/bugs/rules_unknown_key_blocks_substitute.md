# An unknown key blocks a substitute

- **Found by:** an earlier round's review. It is still open.
- **How it showed:** A substitute breaker did not trip while the first one's site was paused.
- **Cause:** The first trip may have committed, so its key fixes the set.
- **Fix:** Only for a key that [became unknown at a normal load](rules_old_unknown_key_removes_contingency.md). Otherwise a site that has committed and lost its reply looks the same as one that never got the child. Starting the substitute then opens two breakers where one was meant.
- **Rejected:** A fence cannot undo a commit at the lost site.
- **Tests:** Script `rules_unknown_key_blocks_substitute`, which is expected to fail. `engine.Homes/UnknownKeyTest.NoOtherKeyStartsWhileItMayHaveWritten` requires the opposite for the same history.
