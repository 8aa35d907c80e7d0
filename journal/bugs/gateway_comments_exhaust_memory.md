# Comments exhausted the gateway's memory

- **Found by:** The model tester for the core.
- **How it showed:** `SELECT 1` after 15 MiB of empty comment lines grew the gateway to 590 MiB, and took over 15 s.
- **Cause:** The scan in parts advances only at the end of a statement, and the token limit does not count comments.
- **Fix:** A scan fails beyond 1,048,576 comments.
- **Tests:** `ResourceLimitTest.CommentsWithoutAStatementAreNotScannedWhole`; the script of this name.
- **Cost:** A new limit.
