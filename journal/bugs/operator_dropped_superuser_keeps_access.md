# A dropped superuser kept acting as another role

- **Found by:** the model tester for the operator's tools.
- **How it showed:** A write that was sent after `DROP ROLE` had returned committed.
- **Cause:** The certificate's right to act as another role was checked only at each `Hello`, which the key's holder
  need not send.
- **Fix:** `shard::Login::find_role` checks it for every request, also for deferred ones and leadership transfers. A
  new catalog ends the subscriptions of such a connection, which had the same flaw.
- **Tests:** `interfaces.login` (`test_dropped_superuser_cannot_act_as_another_role`); script
  `operator_dropped_superuser_keeps_access`.
- **Cost:** A second role lookup for each request of the gateway; not measured.
