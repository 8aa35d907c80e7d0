# A parallel child failed on rows that its parent had replaced

- **Found by:** the model tester for the core.
- **How it showed:** An `UPDATE` pointed a line at a spare sensor. Its rule's child aborted with `stale_reading` for the old sensor,
  and the contingency tripped the line, in 16 to 19 of 20 calls. Children that read their parent's rows also emptied the restart
  budget on an idle site, and then aborted with `conflict`.
- **Cause:** A parallel child starts on a snapshot before its parent's writes. Validation corrected only a commit or a program error.
  Other failures stood, a wait for the wrong sensor or site went on, and each correction took a restart from the budget.
- **Fix:** An early child has the keys that its parent writes. Once it asks for one of them, it is discarded and starts after the
  parent's commit. The same happens if it fails with `stale_reading`, `site_unreachable` or `limit_exceeded` after any read, because a
  third transaction may precede the parent.
- **Not chosen:** Repeating only failures leaves a child waiting for a dead site's vote until its deadline. Restarting every unfinished
  child at the parent's commit costs a round trip for children that depend on nothing.
- **Tests:** `engine.EarlyChildTest`; scripts `rules_early_child_fails_on_old_rows` and `rules_early_children_abort_on_idle_site`.
- **Cost:** A parent with children copies its written keys. An early child with one of those three failures runs twice. Not measured.
