# A deposed leader's entries hid a lost commit

- **Found by:** the model tester for storage.
- **How it showed:** Two replicas lost their disks, and the third refilled them. A cross-site commit stayed visible at
  the other site only.
- **Cause:** A history point had only a run and an index. The deposed leader's uncommitted entries took the lost
  indexes.
- **Fix:** A point also has its entry's term, and a run's end includes it only if neither index nor term is lower. A
  leader of a later term had every committed entry of the earlier ones, so the last term of each run is enough.
- **Rejected:** Ordering points by term first: any election would then hide a shorter log.
- **Tests:** `engine.DeposedSurvivorTest`; script `storage_deposed_leader_hides_rollback`.
- **Cost:** One or two bytes in each message between sites, and a new record and snapshot item.
