# The alerts cleared when a lost site started on empty disks

- **Found by:** the model tester for combinations of operations.
- **How it showed:** `firmdb status` went from exit code 4 to 3, and `firmdb_node_is_leader` was 1.
- **Cause:** The role changed only for a rollback.
- **Fix:** A leader with a conflict, or in a recovery, reports an outage in `LeaderInfo::error`, and has the role `awaiting_recovery`. That
  role counts as no leader in the status, the dashboard and the metrics.
- **Tests:** `EmptyShardTest.IsUnavailableAndHarmlessInEveryPhaseOfItsRecovery`, and
  `tests/repro/cluster_empty_site_status_not_unavailable.py`.
- **Cost:** A script that waits for the role `leader` before `firmdb site recover` must accept the new role.
