# Two wrong clocks of five became site time

- **Found by:** the model tester for stress.
- **How it showed:** With one correct replica paused, a restarted wrong one led and returned a 10 s old reading as
  fresh.
- **Cause:** A peer without a sample counted as the previous site time, which after a start is the replica's own clock.
- **Fix:** A probe reply has its sender's site time, and a peer that has never replied counts as that of a caught-up
  one.
- **Rejected or failed:** Not counting that peer leaves two clocks against two.
- **Tests:** `replication.MinorityClockTest`; script `stress_minority_clocks_set_site_time`.
- **Cost:** One field in a probe reply.
