# An inherited `once` reclosure followed a more critical trip

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** After a failover, a superseded reclosure fired again and closed the breaker.
- **Cause:** The new leader did not know that the inherited firing's rule was `once`, and so did not record its supersession.
- **Fix:** It records each open episode that a more critical rule supersedes.
- **Tests:** `engine.Failovers/OnceReclosureTest.*`; script `rules_failover_lets_once_reclosure_follow_trip`.
- **Cost:** One set entry for each such episode.
