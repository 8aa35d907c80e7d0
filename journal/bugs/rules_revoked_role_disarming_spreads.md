# A revoked role's disarming spread from a site that was cut off

- **Found by:** the model tester for the docs.
- **How it showed:** After `REVOKE ARM`, the role disarmed a rule at a site that had not heard of it. After the
  repair, the rule was disarmed at every site.
- **Cause:** Only the home checked the privilege.
- **Fix:** Site 0 logs with each definition which roles have lost a right to arm, and when. That list spreads with the arming changes, and so
  before the catalog. A site does not adopt a change that is dated over 500 ms after its role's loss. No site undoes a change that it has
  adopted; it warns instead. [A history of each rule](rules_revocation_loses_valid_disarming.md) keeps a rejected change from hiding a valid one.
- **Failed attempt:** In 3bfb78d each leader noted when it adopted a loss of the right, and logged a change that restored the earlier
  state. The model tester for firings showed that it re-armed validly disarmed rules everywhere, which trips a line under work. A site that
  had skipped the version with a GRANT took the role for one that never had the right, and the restoring change superseded valid ones that
  the receiver had not seen. Site 0 skips no version, and nothing is restored now.
- **Rejected:** Checking against the present catalog alone, which loses a disarming that was acknowledged before the
  `REVOKE`. Undoing the change at its home, which has acknowledged it to a crew that may be working on the line.
- **Tests:** `engine.RevokedArmingTest`; script `rules_revoked_role_disarming_spreads`. `rules_returning_site_undoes_disarming`
  and `rules_rejected_disarming_undoes_valid_one` show what a fix must not do.
- **Cost:** One record and two snapshot items. The sites disagree about such a rule until an operator acts.

## Still open

The model tester for that fix found three bugs in it. No fix has been tried.

| Script | Cause | Idea |
|---|---|---|
| `rules_second_revoke_spreads_rejected_arming` | Each loss of a right replaces the role's entry by a later one. | Keep one entry for each loss. |
| `rules_repeated_disarming_hides_valid_one`, a regression | A site keeps no superseded change of the same role. | Authorize a run of equal changes by its first. |
| `rules_clock_ahead_loses_valid_disarming`, a regression | The check compares two sites' wall clocks. | Date a site's own changes again after its backward step. |
| `rules_rejected_future_change_blocks_disarming`, a regression | A rejected change that is dated in the future outranks later ones at its site. | The same |
| `rules_future_change_disables_revocations` | One such change postpones every later revocation. | The same |
