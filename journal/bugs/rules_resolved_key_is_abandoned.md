# A key that failed during a retry was never retried

- **Found by:** the model tester for rules.
- **How it showed:** After a cut of 2 s a trip never ran, and the report said that no firing had triggered it.
- **Cause:** The retry had skipped the key as `unknown`. Its failure arrived before that retry committed, which marked it as omitted.
- **Fix:** `commit_root` omits no key that the root's scope has as unknown. This needs cluster version 8.
- **Tests:** `engine.Homes/ResolvedKeyTest.*`; script `rules_resolved_key_is_abandoned`.
- **Cost:** None.
