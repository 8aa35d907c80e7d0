# An idle client stopped a healthy site

- **Found by:** The model tester for the storage fixes.
- **How it showed:** After the whole cluster had returned to copies, a client that had been idle since before made a
  site `rolled_back` at its next restart in isolation.
- **Cause:** A regression of the fix of `storage_moved_site_serves_old_disks`. The client keeps its history mark for
  good, and only the site's memory knew that a neighbor had accepted the log since.
- **Fix:** Once in each run, a leader logs its horizon when a neighbor or an operator accepts the log. A mark has the horizon of
  its point, and stops no site if that is earlier.
- **Invariant:** A log's horizon only grows. So every point that continues the accepted log has at least the logged horizon, and a return to
  a snapshot of that log is detected as before, whatever the clocks do.
- **Rejected:** Naming the branch in the mark. A return to unmarked snapshots and `--clear-rollback` start no branch, and had the same bug.
- **Tests:** `engine.CopiesAndSnapshots/IdleClientTest`; the script of this name.
- **Cost:** One log entry after each restart of a whole site, and a time in each Hello. If the site's clocks were ahead before the return, a mark
  counts until an acceptance after its time.
