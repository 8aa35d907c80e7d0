# A lost CFG-2 request held flagged frames for 250 ms

- **Found by:** The model tester for the fixes of the connectors.
- **How it showed:** With 5% of the replies lost, readings of a commanded UDP stream were up to 183 ms old.
- **Cause:** Only the poll repeated a pending request.
- **Fix:** Over UDP, a held frame repeats a request that is 50 ms old.
- **Tests:** `connect.ConfigurationChangeTest.LostReplyDelaysFlaggedFramesOnlyUntilTheRepeatedRequest`, and the script.
- **Cost:** A loss still delays frames by 50 ms, rounded up to frame periods.
