# An error in a rule aborted the writer of a durable table

- **Found by:** the model tester for rules.
- **How it showed:** A shadow rule that divided by zero aborted every live update of its table. A live rule's contingency did not run. A shadow rule made an `INSERT` of 300 rows fail.
- **Cause:** The rule was evaluated in the writer's run, and shared its limit of children.
- **Fix:** A parallel or sequential rule is evaluated in a run of its own. Its error is logged with the child, which aborts with it. Shadow rules have their own limit.
  A failed condition is recorded once in a transaction: one for each row exceeded the limit of children, as the tester of the fix found (`rules_condition_errors_abort_writer`).
- **Failed attempt:** Clearing the error in the writer's run, which is marked as incomplete from the failure on.
- **Tests:** `engine.RuleErrorTest`; script `rules_shadow_error_aborts_writer`.
- **Cost:** None measured. The 512 KiB of arguments are still shared.
