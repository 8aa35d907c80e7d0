# Delayed steps

Breaker failure and reclosing need an action at a later time. The workaround was a timer rule that polled a table of due times. The options were compared by argument.

| Question | Chosen | Rejected |
|---|---|---|
| What is stored | A firing whose event time lies ahead. Its parent's commit logs it, and failover, handoff, outcomes and the event log treat it like any other | A row of a system table that a timer polls: a write and a scan for each step, and a second way to start a transaction |
| What the delay counts from | The event time, as in a relay | The parent's commit, which would add the latency of each step to a chain |
| Its place in the episode | It counts as written when it is logged, and then leaves the episode | As a member, it would make the sensor's later firings wait for it and then supersede it. Without counting at all, a check that only schedules would fire on every sample |
| Its catalog version | The latest at its start | That of its parent, which a restarted node no longer has |
| How a disarming cancels it | The leader aborts the rule's steps when it applies the change, and a new leader when it starts | A test at the scheduled time misses a rule that is armed again. Comparing the time of the last disarming would let one clock that ran ahead cancel later steps |

A contingency must not run early, because that of a breaker failure check opens the backup breakers. So a rule's step whose arguments fail still waits and aborts at its time, and the
contingency of one that is refused for memory is scheduled like a step.

The leader looks for disarmed rules once in each poll. Under a slow disk, one simulator seed in 600 applied a disarming and the next arming between two polls, and its step ran.
I left that: the arming had been sent before the disarming was answered, and another site can receive such a pair merged anyway. Marking the steps in the replicated state would close it, but costs a
pass over all firings for each disarmed rule. After an answered disarming, the cancellations precede any arming in the log.

No message and no commit rule changed, so the Spin models did not. The simulator's variant `signals` checks the steps through failovers and short disarmings.

## Steps in a backup

A backup had the episode, in which scheduling counts as a write, but not the step. So after a restore nothing ran and nothing was reported. Running it was rejected: the saved cluster has usually run it,
and a second reclosing is a wrong action. The restore records a `canceled` outcome and prints a warning instead. Steps have no versions, so the backup lists them before the rows, for those
that run while it reads, and after them, for those whose parent's outcome was not logged yet.
