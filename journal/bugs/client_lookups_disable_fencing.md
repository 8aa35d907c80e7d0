# Lookups turned off fencing for good

- **Found by:** the model testers for the clients and for the operator's tools.
- **How it showed:** After 263,000 lookups of ids with distant deadlines by any role, finished transactions were
  `in_progress` until their deadlines, also after a restart.
- **Cause:** Fences of such ids never expire, and shared one quota with the others.
- **Fix:** They have a quota of their own, which only roles that can write may use. The other quota counts only
  plausible deadlines, so a site that already stores such fences recovers. Roles that cannot write get half of it, and
  unknown roles none.
- **Tests:** `engine.WithdrawnRightsTest.RoleThatCannotWriteStoresNoPermanentFence` and
  `PermanentFencesHaveTheirOwnQuota`; scripts `client_lookups_disable_fencing`, `operator_lookups_exhaust_fences`.
- **Cost:** After a clock step that no leader logged, only 4,096 ids are fenced instead of 262,144; the others stay
  `in_progress` for longer.
