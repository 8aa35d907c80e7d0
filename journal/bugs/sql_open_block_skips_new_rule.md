# An open block bypassed a new rule and fired a dropped one

- **Found by:** the model tester for SQL and the clients
- **How it showed:** A second after `CREATE RULE` of an interlock, a block that had been open since before it updated
  the table and committed, although it had read a row from after the DDL.
- **Cause:** A block keeps the catalog of its first statement, and nothing compared that with the latest.
- **Fix:** Before each statement and the commit, a block aborts with `catalog_changed` if the rules of a table that it
  has written differ, or if it can depend on a replaced or dropped procedure.
- **Rejected:** Switching the block to the new catalog: its earlier writes would still have missed the rule.
- **Tests:** `OutdatedBlockTest.*`; script `sql_open_block_skips_new_rule`.
- **The same cause:** a block disarmed a dropped rule instead of its successor of the same name. It now aborts too
  (script `sql_open_block_disarms_dropped_rule`).
- **Cost:** Such blocks must be repeated. Calls between procedures are not tracked, so replacing one aborts blocks
  that use only others.
- **After an independent test:** a block's separate child, and a single statement that waited for a lock, still bypassed
  the rule. Both now abort (the same tests; scripts `sql_open_block_child_skips_new_rule` and
  `sql_waiting_statement_skips_new_rule`). A call that is reading while a rule of its written table changes must be repeated.
- **After a second test:** the check ran only before the votes, which can wait for a lock until the deadline. A leader that adopts a
  catalog now repeats it for the attempts that it has not proposed (`OutdatedBlockTest.WaitingVoteDoesNotBypassANewRule`; script
  `sql_waiting_write_skips_new_rule`). A statement that can have read a write after the change gets all checks of a block, also
  those of its children and procedures (`ChildOfAWaitingStatementDoesNotBypassANewRule`; script `sql_waiting_call_child_skips_new_rule`).
  Applying them to every statement was rejected: any change of a procedure would abort the checks that are reading at that moment.
  It also found that `ADD COLUMN` aborted blocks, because it compiles rules again. The check now compares a digest of
  their text (script `sql_added_column_aborts_open_block`).
- **After a third test:** adopting a catalog repeated only the check of written tables. It now repeats the whole check
  (`WaitingVoteDoesNotBypassAReplacedProcedure`; script `sql_waiting_commit_skips_changed_procedure`).
  A statement without reads was exempt, on the wrong guess that it can always precede the change: its guard or intent can see a later
  write. Every client's write now aborts if its table's rules change (`WaitingWriteWithoutReadsDoesNotBypassANewRule`; script
  `sql_waiting_guard_skips_new_rule`). That decodes each client's write set once more.
