# Old nodes kept serving after a recovery at new addresses

- **Found by:** the [model tester for site recovery](site-recovery-test.md).
- **How it showed:** An old node returned with its old cluster file on an intact network, and acknowledged writes that were lost.
- **Cause:** The survivors silently refused handshakes from its address, so no message with the fence reached it.
- **Fix:** A survivor that has a fence for the caller's shard sends the shard's identity in a refusal, encrypted with the keys of the
  refused handshake. The survivor opens no session, so the new node keeps its own. The caller applies the same check as to a message: only a
  later generation of its own incarnation stops it. A replica that does not lead keeps the report, and handles it before it serves.
- **Rejected:** A restricted session needs a second peer for one node id. A query as a client needs a role certificate on each node.
- **Tests:** `net.RefusalTest`, `engine.SiteRecoveryTest.FenceNotice*`; script `operator_recovery_leaves_old_address_serving`.
  The simulated network has no addresses, so the engine tests deliver the notice themselves.
- **Limit:** A fenced site serves until its first handshake with a survivor ends. A refused node retries once a second.
