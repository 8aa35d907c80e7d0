# Under cluster version 7, a recovery canceled a trip without listing it

- **Found by:** the tester of recovery and restore.
- **How it showed:** The breaker stayed closed while the overload lasted.
- **Cause:** The successor answered that the handoff had written, but version 7 has no request that lists handoffs.
- **Fix:** Under version 7 it answers that the handoff has failed, as the previous release does, and the report warns of the retry.
- **Tests:** script `recovery_version_7_drops_unlisted_trip`.
- **Cost:** Until the finalization, a child that had run at the lost site can run again.
