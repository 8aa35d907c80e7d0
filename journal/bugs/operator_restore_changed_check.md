# A backup's rows did not restore

- **Found by:** the model tester for the operator's tools. The manual named the oversized row as a limit.
- **How it showed:** Every restore failed if a `CHECK` had another result than at the commit, overflowed, or took too many
  steps for a batch; if added defaults took a row past 64 KiB; or if a site was over 85% of its memory limit.
- **Cause:** The restore used a plain `INSERT` at criticality 0. Also, a guard computed a `CHECK` exactly, while an `INSERT`
  overflowed, so a row could commit that no `INSERT` accepted.
- **Fix:** The restore's `INSERT` runs at criticality 15 without `CHECK`, and with room for the added defaults. It keeps
  types and `NOT NULL`, and the command reports each row that a plain `INSERT` would reject. After an error, a `CHECK` is
  evaluated again with 128-bit sums and products, which is the result of its guards.
- **Wrong guess:** That only the home checks a row's size. The participant asked for an exact read of the oversized row
  in every attempt, so the `INSERT` restarted until its deadline. It now checks only updates.
- **Rejected:** Making guards fail on overflow. A `bigint` bound does not fit in a guard, and stored rows would stay invalid.
- **Tests:** `interfaces.backup`, `BackupTest.RestoresARowThatViolatesItsCheckAndReportsIt`,
  `RestorableStateTest.InsertAndGuardAgreeOnACheckThatOverflows`; scripts `operator_restore_changed_check`,
  `operator_restore_check_overflow`, `operator_restore_exceeds_limits`, `operator_restore_memory_limit`.
- **Cost:** The restoring client evaluates the constraints. A `CHECK` accepts some rows that overflow in PostgreSQL.
