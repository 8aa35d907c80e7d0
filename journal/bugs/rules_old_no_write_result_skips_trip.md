# An old result without a write satisfied an episode

- **Found by:** the model tester for rules.
- **How it showed:** A site whose replies were lost at a normal load never shed in the following overload.
- **Cause:** Its late `no_write` was for a sample before the overload, but counted for the firings that had skipped the key.
- **Fix:** A firing that skips an unknown key gives it a due mark, a `Failure` with the reason `not_needed`. The key then runs again unless it has written. If the episode ends first, the skip is reported. This needs cluster version 8, and no new field.
- **Tests:** `engine.LastingOverloadTest.KeyThatWasSkippedAsUnknownRunsForALaterSample`; script `rules_old_no_write_result_skips_trip`.
- **Cost:** One more firing after such a result.
