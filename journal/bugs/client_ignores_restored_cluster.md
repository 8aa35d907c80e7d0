# A running client ignored a restored cluster, or named the wrong table

- **Found by:** the model testers for the clients and for storage.
- **How it showed:** After a restore or a return to copies, clients and gateways reported a healthy site as
  unreachable until its term caught up. Then a change of `close_breaker` arrived as one of `open_breaker`.
- **Cause:** The client kept its highest term, catalog version and table ids for good.
- **Fix:** Each `Hello` has the last point of the site's history that the client has seen. A leader that lacks the
  point drops the connection's requests, has a majority confirm it, which a deposed leader cannot, and reports the loss. The
  client forgets terms and tables, ends its transactions and requests without resending them, fails its streams, and
  refuses to acknowledge a cursor that it has not opened again.
- **Rejected:** Resetting at each new run: an ordinary restart of a site would end streams and transactions.
  Resetting at a lower term: a deposed leader has one too, and a restored cluster may not. The incarnation alone:
  copies have the same. My first version reported the loss only if the leader was elected after the client had
  received its point. A model tester showed that a standby cluster is elected earlier, and that a paused client
  receives its point later; the client was then stuck.
  My second confirmed by a log entry. Those entries took the indexes of the lost ones, and `engine.ResumedLeaderTest`
  showed that the peers then missed the rollback.
- **Tests:** `engine.LostHistoryTest`; scripts `client_ignores_restored_cluster`, `storage_client_term_regression`,
  `storage_stale_client_catalog`, `client_stuck_after_move_to_restored_cluster`,
  `client_paused_during_restore_is_stuck`.
- **Cost:** About 10 bytes in each `Hello` and its reply.
