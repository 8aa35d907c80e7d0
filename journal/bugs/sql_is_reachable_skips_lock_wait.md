# `is_reachable` skipped a healthy site for a lock wait

- **Found by:** a model's review of the manual, which listed it as a limit.
- **How it showed:** An `UPDATE ... is_reachable(site)` committed without the row of a running site, because another
  transaction held its lock for a quarter of the time.
- **Cause:** Home could not tell a waiting request from a lost one.
- **Fix:** A site tells home when a read, vote or validation of such a transaction waits for another transaction. In that round,
  home then skips the site only if it becomes unreachable.
- **Rejected:** Waiting while heartbeats arrive. They are further apart than a short deadline's wait, and say nothing of the request.
- **Tests:** `engine.SkippedDataTest.IsReachable*`.
- **Cost:** Such a transaction now waits for the lock, and may miss its deadline. `Read` has a new flag, and `Rejection` a new cause.
