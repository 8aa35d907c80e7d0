# The child of an overdue firing overwrote a trip

- **Found by:** the model tester for the fence.
- **How it showed:** A minor firing at a site that was cut off had a child that outlived its deadline. The child overwrote a later trip if the minor rule's condition still held,
  or if the sensor's site had a failover before the trip was repeated.
- **Cause:** An overdue firing was superseded only once its episode had ended, and never by a repeat. Only the leader's memory held the supersession.
- **Fix:** One function computes the supersession of overdue and other firings. The sensor's site logs it as a fence of its own before the successor starts, and a new leader reads it from there.
  A retry under `until_committed` spares its own episode, because it does not repeat the overdue children.
- **Tests:** `engine.FenceTest.CoversAnOverdueFiringWhoseEpisodeIsOpen`, `SparesAMoreCriticalOverdueFiringWhoseEpisodeIsOpen` and `OutlastsAFailoverAtTheSensorsSite`; scripts
  `rules_overdue_minor_child_overwrites_trip` and `rules_failover_drops_overdue_fence`.
- **Cost:** One record at the sensor's site for each fenced firing.
