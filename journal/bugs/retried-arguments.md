# A retried child had expired or uncommitted arguments

- **Found by:** the model testers for the retry fixes and for the core.
- **How it showed:** A tap stepped down at 360 kV by an expired reading of 430 kV, because the parent stored the voltage. After `ADD COLUMN`, 800 MW were
  shed for an excess of 50. A child or its contingency got the timestamp or key of a dropped write, and found no order. A substitute for a failed child never fired.
- **Cause:** One hash of the parent's updates decided between the committed call and the recheck's. It could not tell a debit from a status, or
  a changed row from a wider one. Children were paired only by how many arguments differed.
- **First fix,** which [rules_retry_misjudges_debited_argument.md](rules_retry_misjudges_debited_argument.md) has replaced: The plan keeps the committed writes and their data deadline. `CallSelector` compares them with the dropped writes by column, and
  applies one table ([rules](../../docs/rules.md#episodes-and-repeat)). Its invariant: after the commit's readings have expired, each argument is from
  the present readings, is in a committed row, or is an amount that the present readings exceed. `ProcedureSummary` reads from the code which columns are only
  overwritten, which a child looks up, and which arguments are keys. Children are paired once, by those keys first.
- **Found next** by the model tester for the core: a blind upsert or a cast hid a changed amount while the commit's reading was still fresh; a changed
  contingency gave the child the recheck's amount, and a removed one still ran; a committed call took the recheck's default site; the recheck of a contingency
  failed with the error of its action's argument. Scripts: `rules_retry_overlooks_changed_write`, `rules_retry_mixes_calls_after_ddl`,
  `rules_retried_child_changes_site`, `rules_retry_fails_around_contingency`.
- **Failed attempt,** found by the model tester of this fix: the first version chose one whole call, and took every number for an amount. A falling frequency
  beside a growing debit vetoed both calls, line 5 "confirmed" line 3, and a lower setpoint counted as less. Now each argument is chosen alone, and is an amount only if the code computes it from
  the same value as the debit, or it moves with the debit. That version also paired children by a generated integer key, so one acted twice. Scripts:
  `rules_retry_rejects_both_calls`, `rules_logging_parent_blocks_retry`, `rules_retry_takes_identifier_for_amount`, `rules_retry_repeats_child_with_command_id`.
  It also ignored a debit that inserts its row, and replaced a sample time that nothing looked up. A `CHECK` on a `float8` debit had always failed the recheck.
  Scripts: `rules_retry_mishandles_debit`, `rules_retry_passes_expired_timestamp`. An inserted number counts only if the child adds it to a row:
  at first a logged line number did too (`rules_retry_trips_line_of_expired_reading`).
- **No right call exists** if the parent has debited in one direction and the present reading gives the other. The committed call would act against the
  reading, and the recheck's without a debit. The child then aborts with `stale_reading`.
- **Rejected:**
  - Always the recheck's call: it sheds 750 MW against a debit of 50.
  - The committed call only while its readings are fresh: with a noisy amount, a cut of more than `valid_for` would cancel every debited action.
  - Committing the parent again with the difference: its siblings have acted on the first amount.
  - Firing every child with other keys: a check that opens the most loaded closed feeder would open one more at each sample.
- **Wrong guess:** That a column which the parent reads anywhere is a debit. The generated test found a status row in a table with a guarded row, in 4 of 150 seeds.
- **Tests:** `engine.*GeneratedRetryTest`, `engine.*RetryTest`; scripts `rules_retry_keeps_expired_argument`, `rules_added_column_replays_expired_argument`,
  `rules_retry_passes_uncommitted_timestamp`, `rules_retry_suppresses_substitute`.
- **Cost:** A root that writes and triggers logs its writes a second time, in its plan, and so does each retry.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
