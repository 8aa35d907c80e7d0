# A remote child had no answer until a split was repaired

- **Found by:** a model that read the manual for documented limits.
- **How it showed:** No stream reported a child at a cut-off site that its parent does not write.
- **Cause:** That site had never heard of the child, and the parent's site only repeated the handoff.
- **Fix:** The parent's site logs `outcome_unknown` 10 ms after the deadline, if the handoff is unconfirmed and the child's site is silent.
- **Why not a refusal:** A lost handoff and a lost confirmation look alike, and after the second the child has committed. A handoff in two phases could
  refuse, but needs three messages to arrive instead of one, so it would drop trips that commit today. The answer is on time but not definite.
- **Tests:** `UnexpectedChildTest`, `rules_remote_child_unanswered_in_split.py`.
- **Cost:** One new log record. A stream can have `outcome_unknown` for a firing whose outcome is in another site's stream.
