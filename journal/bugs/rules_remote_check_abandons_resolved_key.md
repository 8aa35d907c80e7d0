# A key that failed during a remote retry was never retried

- **Found by:** the model tester for the leads.
- **How it showed:** As in [rules_resolved_key_is_abandoned](rules_resolved_key_is_abandoned.md), with a check at another site.
- **Cause:** `merge_root` had the same window, for the whole duration of the family.
- **Fix:** It uses the scope of the stored root too.
- **Tests:** `engine.Homes/ResolvedKeyTest.*`; script `rules_remote_check_abandons_resolved_key`.
- **Cost:** None.
