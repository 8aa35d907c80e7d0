# False elections

Stalls that outlast the timeout are in `stalls.md`.

## Problem

In `noisy_hosts.toml` every process is frozen for 1 to 6 ms, a fifth of the time. A 6 s run had 29 leader changes, and each
aborted the site's interactive transactions. Deadlines reserved 15 ms for a failover whatever the timeout was, and a CPU shortage
tripled the timeout: with five replicas, `leader_faults.toml` had ingest gaps of 26 to 39 ms.

I had expected handovers between starved replicas. The logs had 10 of those, all in the first 300 ms, before the followers had
seen a stall of their own. The others were elections, about four a second. They need two freezes with a gap in which the leader
sends nothing.

## Interactive transactions

| Option | Verdict |
|---|---|
| Log the open transactions' reads and writes | A log write for each statement, on the leader's thread |
| Replay under a new id | `get_outcome` of the first id would be wrong |
| **The client replays its statements under the same id, and compares the results** | No cost at a node, and no new message |

The comparison can be in the client because a node drops requests for another term: a leader gets a step only after the client has
verified the earlier ones. A commit request that was lost with the old leader is replayed too. The new leader runs the first statement only
after it has aborted any inherited attempt. The full runs of `noisy_hosts.toml` and `leader_faults.toml` met `min_calm_ratio`, with up to 69 leader changes.

## The timeout

The reserve is the configured timeout plus two heartbeat intervals. Late heartbeats raise the timeout by one interval, and nothing
else does while elections are isolated. The leader's CPU shortage is no longer an input. I kept the backoff after three false elections
in succession, because a host that stalls for longer than a fixed timeout would otherwise never keep a leader.

Each row is one full run on 32 vCPUs. Runs of one build differ as much as the builds do.

| `noisy_hosts.toml` | Leader changes | Top class | Second class | Late answers |
|---|---|---|---|---|
| 12.5 ms under stalls | 63 | 99.91% | 99.47% | 0 |
| The same; the early pre-vote request uses the least round trip; a new leader moves to its CPU | 69 | 99.84% | 99.13% | 4 |
| The same build, a second run | 50 | 99.95% | 99.83% | 0 |
| The same with `min_election_timeout_ms = 17.5`, so 20 ms under stalls | 15 | 99.97% | 99.58% | 0 |

`overload.toml` (6 s) had 3 leader changes both with the tripled timeout and without it, and 99.99% and 99.95% of the top class, with 4 and 0 late answers.

### Wrong guess: 12.5 ms is enough

Two freezes take at most 12 ms, and a simulated shard whose process sends 0.3 ms after a freeze had 2 leader changes in 200 s. Real
shards had about 20 times that rate. I then blamed a round trip that stalls inflate, which shortens the timeout; correcting that gained nothing
measurable. My next guess is that a real leader needs about 1 ms after a freeze, to read its socket and run its tasks before it flushes. That
was right. A loop whose poll is overdue now sends heartbeats before it reads its socket, and the next full run had 16 leader changes, 99.99% of the
top class, 99.85% of the second and no late answer.

## Five replicas

A new leader was deposed 70 ms after its election. A leader may run on its own CPU or on its follower CPU, which it shares
with three followers, and I suspect that one with a backlog never sleeps and so is never moved. It now moves itself.

| `leader_faults.toml`, five replicas | Ingest gaps, ms | Top class | Checks | Late answers |
|---|---|---|---|---|
| Before | 26 to 39 | 99.65% | 88.9% | 0 |
| Timeout within the reserve; one reserved failover | 21 to 35 | 99.68% | 97.2% | 49 |
| A new leader moves to its CPU | 21 | 99.93% | 97.3% | 8 |
| The same build, a second run; passes | 18 to 25 | 99.98% | 98.8% | 0 |
| The same build with `reserved_failover_count = 2`, which approximates today's reserve; 9 leader changes | 20 to 22 | 99.89% | 94.8% | 0 |

The second reserved failover stays: without it, answers are unknown if the successor fails too (`FiveReplicaTest`).
