# A running client ignored a restored cluster, or named the wrong table

- **Found by:** the model testers for the clients and for storage.
- **How it showed:** After a restore or a return to copies, clients and gateways reported a healthy site as
  unreachable until its term caught up. Then a change of `close_breaker` arrived as one of `open_breaker`.
- **Cause:** The client kept its highest term, catalog version and table ids for good.
- **Fix:** Each `Hello` has the last point of the site's history that the client has seen, and its age. A leader
  that was elected after that and lacks the point reports the loss, and drops the connection's requests until then.
  The client forgets terms and tables, ends its transactions and requests without resending them, fails its streams,
  and refuses to acknowledge a cursor that it has not opened again.
- **Rejected:** Resetting at each new run: an ordinary restart of a site would end streams and transactions.
  Resetting at a lower term: a deposed leader has one too, and a restored cluster may not. The incarnation alone:
  copies have the same.
- **Tests:** `engine.LostHistoryTest`; scripts `client_ignores_restored_cluster`, `storage_client_term_regression`,
  `storage_stale_client_catalog`.
- **Cost:** About 15 bytes in each `Hello` and its reply.
