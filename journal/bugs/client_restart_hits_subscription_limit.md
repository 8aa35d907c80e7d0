# A restarted actuator could not subscribe

- **Found by:** the model tester for the clients.
- **How it showed:** After a kill, 44 of 150 cursors failed with `limit_exceeded`.
- **Cause:** The dead process's subscriptions counted against the limit of 256 until its session timed out after 30
  s.
- **Fix:** At the limit, the leader removes the subscriptions of clients that have sent no `Hello` for 1 s. It
  rejects a request only once every subscriber has made contact since it reached the limit.
- **Rejected:** Only removing silent clients: a restart takes less than a second.
- **Tests:** `engine.ClientCatalogTest.OnlyRunningClientsCountAgainstTheSubscriptionLimit`; script
  `client_restart_hits_subscription_limit`.
- **Cost:** At the limit, a subscription waits up to 1 s.
