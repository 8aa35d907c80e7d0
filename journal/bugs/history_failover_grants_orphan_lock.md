# A former leader's waiting request got a lock

- **Found by:** the model tester for histories.
- **How it showed:** After a handover, a committed call blocked a row for 30 s.
- **Cause:** A new term of a home revoked its held locks, but not its waiting or queued requests.
- **Fix:** A participant rejects each reader whose term is below its home's.
- **Tests:** `engine.FormerLeaderTest.WaitingRequestGetsNoLock`; script `history_failover_grants_orphan_lock`.
- **Cost:** One lookup for each read request.
