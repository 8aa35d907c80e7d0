# An episode's retry dropped writes, acted twice or never acted

- **Found by:** the model tester for rules.
- **How it showed:** After one failed child, an action or its contingency was reported `committed` with its write dropped, and its
  child or a rule on that write acted. A parent with a plain `INSERT` failed on its own row, so nothing was retried. Load was shed twice when
  the positions of the children shifted or the root changed its home, and three times under one hold-off.
- **Cause:** A retry was the same procedure run on top of its own writes, which were then discarded. Children were identified by their
  index, a contingency shared its primary's position, a handoff dropped the positions, and a repeated root had no hold-off.
- **Fix:** The first child of a root brings the episode a plan: a signature of each child and, if the root wrote, its id and the former
  values of the rows that it read and wrote. A root that has not written runs again, and its triggers are paired with the signatures. One that
  has written runs as a recheck on the former values and the present readings. It ends `aborted` with `not_needed`, and fires the failed children
  under the id of the commit. It passes the hold-off to them, and the owner's later write starts the hold-off again.
- **Rejected:**
  - Replaying the logged child: its arguments and the decision to trigger it may come from expired readings.
  - A replay where no reading was used, and otherwise a plain probe: the probe meets the parent's own rows. It fails with `duplicate_key`,
    skips an `IF FOUND`, or returns a counter that never committed. With the former values, a replay is a special case and needs no code.
  - An unlogged probe: it would need its own ordering, handoff and failover. A logged firing has those.
  - Pairing by the longest common prefix of the arguments: it pairs the wrong children of `shed(kw, site)` when one's new amount is the other's old one.
- **Found in the fix** by the model tester who verified it:
  - A recheck dropped its guards, so a child acted although `IF reserve < 50 THEN RAISE` held. It now reads and evaluates them, except those on the root's own rows.
    Exact reads in every recheck were rejected: a `CHECK` on a row that the root updated by an intent would fail on the second subtraction.
  - A child got the key of a dropped `INSERT`, such as `event_time()`. Such a child now keeps its whole committed call. The first attempt replaced only the arguments that equalled
    any written key: that opened the old feeder at the new site, and mistook 0 and 1 for keys (`rules_retry_mixes_arguments_and_site`).
  - `shed(1, 60), shed(2, 40)` and `shed(2, 60), shed(1, 40)` were paired by order. A tie now goes to equal leading arguments. Without a declared identity, that remains a guess.
  - The probe of a rule without a condition saw the root's write, and ended the episode with its failed child. It now gets the former rows too, while a child may need a retry.
  - With a hold-off, such a rule did not act again while one child kept failing. Its episode now also ends after the hold-off's duration. An error of a rule on a durable table is no child to retry.
  - A retried child shed 750 MW against a committed debit of 50. If a recheck's updates differ from the committed ones, the child now keeps its committed arguments.
  - A guard over several rows saw the root's own debit, and prevented every retry. The debit is now added back (`rules_recheck_guard_sees_own_debit`).
  - A sibling that wrote nothing counted as a new child each time, and so cancelled the retry.
- **Later fixes:** [retried-arguments.md](retried-arguments.md) replaced the selection of arguments and the pairing.
- **Tests:** `engine.*RetryTest`, `state.Episode*`; scripts `rules_primary_write_dropped_after_contingency`, `rules_retry_fails_on_own_write`,
  `rules_dropped_write_fires_child`, `rules_remote_root_repeats_child`, `rules_retry_ignores_hold_off`, `rules_shadow_rule_shifts_positions`,
  `rules_recheck_ignores_guard`, `rules_retry_acts_on_dropped_write`, `rules_exchanged_amounts_repeat_child`, `rules_probe_cancels_retry`,
  `rules_lost_site_stops_hold_off_rule`, `rules_retry_exceeds_committed_debit`, `rules_idle_sibling_cancels_retry`.
- **Cost:** A root that writes and triggers, or has several children, logs its plan: about 12 bytes for each child, 5 for each argument, and the former rows.
  An episode whose root wrote before the upgrade is retried only if the root now writes nothing, because the old data does not say whether it or its contingency wrote.
  It also lacks the root's id, its former rows and its children's calls, so no recheck could show that a child is the failed one, or that its amount was debited. If the root had another home or a grandchild
  failed, it lacks even the failure. `rules_upgrade_drops_failed_child` shows the first case from an archive, and is expected to fail.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
