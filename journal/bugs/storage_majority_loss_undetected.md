# The loss of a majority's files went unnoticed while one replica ran

- **Found by:** a model's review of the manual, which listed it as a limit.
- **How it showed:** In the simulator, a lagging replica refilled two erased ones. The site lacked a commit that another
  site had, and served on because its log had regained its length before the next heartbeat.
- **Cause:** Only a leader whose process had never followed started a new run.
- **Fix:** A replica that sees a majority recovering from restarts at once also starts one.
- **Rejected or failed:** A new run in every term costs each peer a log write at each failover.
- **Tests:** `engine.SiteIdentityTest.LossOfAMajorityIsDetectedAfterTheLogHasRegainedItsLength`.
- **Cost:** Such a restart waits for the neighbors, like that of the whole site.
