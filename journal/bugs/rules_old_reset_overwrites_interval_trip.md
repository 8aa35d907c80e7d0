# An older reclosure commits after the trip of an interval check

- **Found by:** a tester of this round's fixes. The release has the bug too.
- **How it showed:** A reclosure whose site was paused committed after 11 later trips of an equally critical check with an interval.
- **Cause:** The repeat of an interval whose episode has written aborts no equally critical firing, and so raises no fence against an unreachable one.
- **Fix:** None; the bug is open, and docs/rules.md states the case. A check that is more critical than the reclosure raises the fence.
- **Rejected:** By the code, such a repeat cannot be told from that of a rule that copies each sample. If it raised the fence, a copy would abort an equally critical trip at a paused site whose condition held for one sample.
- **Tests:** script `rules_old_reset_overwrites_interval_trip`.
- **Cost:** None.
