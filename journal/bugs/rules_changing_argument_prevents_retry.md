# A changing argument prevented a retry

- **Found by:** the model tester for the leads.
- **How it showed:** A breaker never opened after a pause, because each retry passed another sample time.
- **Cause:** The default key has all arguments, and no new key starts after a write.
- **Fix:** If a retry's calls of a procedure match the episode's keys one to one, apart from times that all calls share, they get those keys. If DDL has replaced only the failed child's procedure, the new call gets its key.
- **Rejected:** Rejecting such arguments in DDL needs a data-flow analysis, and breaks programs that work. Matching on every unchanged column can give a written target the key of a failed one: `CallsThatSwapTheirArgumentsRepeatNoWrite`. So calls with a changing argument of their own still need a key. Without one, their failure is listed, and reported when the episode ends.
- **Open:** The `integer` variant, because [a shared integer can be the target](rules_retry_opens_other_line.md).
- **Tests:** `engine.LastingOverloadTest.TimeThatAllCallsShare*`; script `rules_changing_argument_prevents_retry`.
- **Cost:** A retry with a new key decodes the keys once.
