# A call's own changing argument prevents its retry

- **Found by:** an earlier round's review. It is still open.
- **How it showed:** The second of two feeders never shed after its share had changed.
- **Cause:** The default key has all arguments.
- **Fix:** Only for [an argument that all calls share](rules_changing_argument_prevents_retry.md). The failure is listed, and reported when the episode ends.
- **Rejected:** `shed(1, 100), shed(2, 200)` followed by `shed(1, 200), shed(2, 300)` does not show which argument is the target. Guessing the wrong one sheds a feeder twice.
- **Tests:** Script `rules_own_changing_argument_prevents_retry`, which is expected to fail.
