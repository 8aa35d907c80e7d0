# A load of another table evicted a cursor's backlog

- **Found by:** the model tester for clients.
- **How it showed:** A cursor was 12 MB behind, and a table that no cursor follows was loaded at 130 MB/s. A third of the commands were
  evicted.
- **Cause:** Replicas hold every table's records until the leader's next pass, and evicted from the largest table.
- **Fix:** From version 8 on, a replica first evicts the tables that no cursor names, which it knows from the logged filters. For cursors
  that only privileges restrict, the leader starts a pass at once when new records are held above half of the limit.
- **Tests:** `CursorDeliveryTest.BurstOfAnotherTableEvictsNoBacklog`, and `tests/repro/client_unfollowed_table_evicts_backlog.py`.
- **Cost:** More passes above half of the limit. Without `tables`, a burst that fills the rest of the limit within one log write can still
  evict.
