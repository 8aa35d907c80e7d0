# The rejection of a revoked role's arming changes lost valid ones

- **Found by:** The model tester for the clock and arming fixes.
- **How it showed:** A role disarmed a rule at a cut-off site, and then lost the right. The other sites never adopted the disarming if the role
  repeated the call, or if that site's clock was ahead. A rejected change with a future date blocked an administrator's later disarming, and any change
  with a future date postponed every `REVOKE`. A second `REVOKE` or `DROP ROLE` spread a rejected change.
- **Cause:** [The earlier fix](rules_revoked_role_disarming_spreads.md) compared two sites' wall clocks, and kept only a role's latest change and latest loss.
- **Fix:** Each site keeps a history of each rule's changes, with the step-free time at which it adopted them. A loss travels with its age,
  so each site knows it in that time too. If a rule's latest change is dated after a loss, the site marks
  the latest one that it had before the loss as checked, and the others adopt that whatever its date. Each loss is an entry of its own, and
  a new change is dated after the rejected ones too.
- **Invariant:** A site rejects a change only if its date is after the loss and no site has had it before the loss. Checks only add changes, so none undoes one.
- **Downtime:** Only a downtime that a monotonic clock has measured, through a `BootRecord`, counts toward a change's age. After a reboot of all replicas it counts as 0, so a valid change
  with a future date may be rejected, with the warning in `firmdb status`. Its caller was told that the other sites had not confirmed it. At first, such a disarming counted as older than each later
  loss. That silently spread a revoked role's (script `rules_restart_spreads_revoked_disarming`), and so did a reboot with a forward step. The exception is a change whose
  date the site already knew to be wrong when it stopped: its downtime counts by the wall clock, or any plain reboot could reject it.
- **Failed attempt:** Converting a loss's date by the wall clocks at its arrival, and adding site 0's last backward step to it. The model tester for this fix
  showed that a correction of all clocks during the split then spread a revoked role's change (script `rules_backward_step_spreads_revoked_arming`).
- **Rejected:** Rejecting only armings, which brings back the first bug. Authorizing a series of equal changes by its first date, which
  lets a revoked role supersede an administrator's later change. Dating changes anew after each step, which lets a wrong step spread a rejected arming.
- **Tests:** `engine.RevokedArmingTest`; scripts `rules_repeated_disarming_hides_valid_one`, `rules_clock_ahead_loses_valid_disarming`,
  `rules_rejected_future_change_blocks_disarming`, `rules_second_revoke_spreads_rejected_arming`, `rules_future_change_disables_revocations`,
  `rules_catalog_site_behind_loses_valid_disarming`.
- **Cost:** One record, and up to 32 changes in memory for each rule that was ever changed. A valid change with a future date spreads one log write
  after its site learns of the loss. A revoked role that alternates its calls over 30 times at a cut-off site evicts its own valid change.
