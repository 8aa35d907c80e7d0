# A `once` reclosure committed after a later, more critical trip

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** The breaker ended closed during an overcurrent.
- **Cause:** The trip started beside the reclosure, whose own condition still held. A superseded `once` rule also stayed due.
- **Fix:** A more critical firing supersedes a `once` rule's firing. The leader remembers that, and the rule's next sample removes the due mark with an ordinary episode record instead of firing.
- **Rejected:** If no supersession kept a `once` rule due, an equally critical alarm would remove a `once` trip for its whole episode.
- **Tests:** `engine.Failovers/OnceReclosureTest.*`; script `rules_once_reclosure_follows_later_trip`.
- **Cost:** The rule can still fire again if the leader changes before that next sample, or if the firing was overdue. At equal criticality the reclosure can still follow the trip; the changelog has the upgrade step.
