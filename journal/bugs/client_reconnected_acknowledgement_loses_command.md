# A repeated acknowledgement skipped another command

- **Found by:** the model tester for clients.
- **How it showed:** After a reconnection, an actuator repeated its last acknowledgement. That number now belonged to an unread command of
  another shard.
- **Cause:** Python passed only the merged number, which depends on the order of arrival.
- **Fix:** At a site with several shards, each record and gap of a `StreamReader` has its position, and Python acknowledges that with
  `acknowledge_position`. It is exact in any subscription, so it also causes no repeated delivery.
- **Failed attempts:** Making the numbers of two subscriptions differ was rejected, because they must be consecutive.
- **Tests:** `PositionAcknowledgementTest`, and `tests/repro/client_reconnected_acknowledgement_loses_command.py`.
- **Cost:** One small vector for each record at such sites.
