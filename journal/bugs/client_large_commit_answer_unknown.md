# A commit's answer waited behind a large result

- **Found by:** the model tester for links. [The fix for large results](client_large_reply_collapse.md) caused it.
- **How it showed:** While a client read 2 MB at 20 Mbit/s, 6 of 9 of its writes, each of which had read 300 readings, ended as
  `outcome_unknown`.
- **Cause:** Every answer over 4 KiB had its transaction's criticality.
- **Fix:** A write's answer keeps the completion priority up to 64 KiB. A larger one ranks just above its criticality.
- **Tests:** `engine.NarrowClientLinkTest.AnswerOfACommitOvertakesALargeResult`; script `client_large_commit_answer_unknown`.
- **Cost:** Such an answer of a minor write can delay a critical result by its transfer time.
