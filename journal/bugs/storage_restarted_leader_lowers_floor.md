# A restarted leader's reply gave an old disk too low a floor

- **Found by:** Spin, in `spec/replication.pml` with three replicas and three restarts. With two restarts it finds nothing.
- **How it showed:** B acknowledges entry e and restarts on an old disk. C answers B's probe, and then acknowledges e.
  Leader A commits on the two acknowledgements without its own sync, crashes, and its next process answers B without e.
  B is caught up, so no replica counts as damaged, but only C has e. The loss of C's disk then loses a commit.
- **Cause:** Three replicas skip the epoch change on answering a probe, because "both peers see the new epoch before B
  recovers". The process of A that saw it was not the one that held B's acknowledgement.
- **Fix:** The reply of a recovering peer counts only with replies to probes that were sent after the last epoch change.
  Before, that condition applied to the recovering peer's reply alone. A peer that has caught up has its own floor, and so e.
- **Rejected or failed:** Changing the epoch with three replicas too. It delays commits by a round trip at every
  restart of a follower. Membership changes will need it anyway ([membership](../membership.md)).
  The first regression test used an empty disk and passed without the fix: that replica had nobody to fetch its floor from.
- **Tests:** `replication.RecoveryTest.OldDiskDoesNotCombineAnEarlyReplyWithThatOfARestartedLeader`, in which the replica
  campaigned without the fix; the mutation `caught_up_replies_from_any_time`.
- **Cost:** None while the peers are caught up. Otherwise they must also answer the second round of probes, which was already sent to all.
