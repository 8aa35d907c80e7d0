# An empty site served before its recovery

- **Found by:** the model that [tested site recovery](site-recovery-test.md).
- **How it showed:** A lost site's new nodes answered "procedure does not exist". Site 0 accepted DDL, then reported `no_effect` for
  acknowledged commits, and the command refused its nodes.
- **Cause:** The site dropped the messages that named its predecessor, and drew no conclusion from them.
- **Fix:** Each replica remembers those senders, until the log has their incarnations or the recovery gives it the one that they named.
  The leader denies transactions and DDL by the path of a dropped role, which already keeps a later copy of the request from taking effect.
  A missing outcome is `not_retained`.
- **Old sites:** A remaining site of an erased cluster sends the same messages. So a site serves if it and the sites that it has logged are a majority,
  or if it has definitions and has logged at least as many other sites as contradict it.
- **Rejected:** A timeout, after which a partition would make the site serve. Waiting for the neighbors, which would change a new cluster's first start.
- **Remains:** The senders are only in memory, so a site that no survivor has reached since its start acts as a new one.
  Publishing and subscribing still fail with "does not exist".
- **Tests:** `SiteRecoveryTest.EmptySitesRefuseRequestsUntilTheirRecovery` and the two after it; the script of this name.
