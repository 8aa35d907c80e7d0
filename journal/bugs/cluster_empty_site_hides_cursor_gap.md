# A site on empty disks hid a cursor's gap

- **Found by:** the model tester for combinations of operations.
- **How it showed:** An actuator subscribed before the recovery, stayed live through it, and never learned of a committed command.
- **Cause:** The empty shard refused only transactions and definitions.
- **Fix:** It refuses subscriptions, cursor updates and scans too, and ends the subscriptions that it has when the conflict or the recovery
  begins.
- **Tests:** `EmptyShardTest.CreatesNoCursor`, and `tests/repro/cluster_empty_site_hides_cursor_gap.py`.
- **Cost:** None.
