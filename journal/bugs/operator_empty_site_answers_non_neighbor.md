# A site on empty disks answered a site that never knew its predecessor

- **Found by:** the model tester for the operator's tools.
- **How it showed:** A query from there committed without the rows, and an insert was acknowledged.
- **Cause:** The predecessor check guarded only clients. It also forgot an objection once a third site had named the objector's incarnation.
- **Fix:** While it has a conflict, the shard handles no site message. Without definitions it also handles none until it has heard all
  neighbors, or for 1.5 s. An objection ends only with a later message of that shard's leader, or with the recovery.
- **Failed attempts:** Spreading all incarnations through heartbeats was rejected: one site that had adopted the empty one would then be
  ignored by all others.
- **Tests:** `DistantEmptyShardTest.AnswersNoSiteThatNeverKnewItsPredecessor`, and
  `tests/repro/operator_empty_site_answers_non_neighbor.py`.
- **Cost:** Up to 1.5 s at the first start of a site beside a stopped neighbor. A site that is cut from all who knew its predecessor for
  longer still serves the others.
