# A stall is not a failure

## Problem

With `contended_hosts.toml`, every node freezes now and then for up to 25 ms, and those of four sites a quarter of the time. Real processes had
96.9% of the top class and 79% of the lowest on time, with 129 leader changes. With 30 ms deadlines and no stalls, 80.9% were on time, and the servers needed half
as much CPU time again. Ablations on real processes blamed four reactions to delay: the reserve, relays, elections and the limit of open transactions.

## Reproducing it in simulated time

Stalls alone gave 99.84% and 99.98% in the simulator, with as many elections per second as the real cluster. The missing part was CPU time: a leader at 60% load that loses a quarter
of its time is nearly saturated. `firmdb-simbench --imitate-servers --work-cost-us 4` adds that, with the loop's pacing and the real connections. Its quiet storm has
a top-class median of 21.8 ms (real: 21.4) and a p99 of 25 ms (real: 29). It stays kinder than a real machine, so its figures rank changes and predict no result.

The runs below used a temporary driver with those settings, and switches for each change. They had 3 s at 42,000 actions/s after 1.5 s of calm, a fifth of the readings and a fifteenth of the checks; they count direct actions. Each row has
two seeds and 24,785 top-class actions, so differences below 0.05 points are noise. So are a few points of the lowest class, which had 95.9% with one of the seeds and an earlier draft.

| Engine | Top class, % | Lowest, % | Leader changes | Messages between sites, thousands | Of those, relays |
|---|---|---|---|---|---|
| Before | 99.19 | 72.6 | 53 | 1,134 | 300 |
| Only the reserve at base delays | 99.59 | 76.6 | 54 | 1,042 | 247 |
| Only the timeout from a replica's own stalls | 99.57 | 81.6 | 23 | 897 | 164 |
| Only no deferred syncs after a follower's silence | 99.46 | 73.8 | 53 | 1,027 | 243 |
| All, without the hedge budget and the peers' stall reports | 99.88 | 90.6 | 26 | 858 | 143 |
| All, without the allowance in the run queue | 99.92 | 83.7 | 25 | 688 | 40 |
| All | 99.89 | 89.0 | 25 | 718 | 48 |

The leader changes that remain in these short runs include those before each replica has seen two long stalls.

## The reserve

The control lead had up to four log writes and three round trips, each at its present delay. It now has them at base delays, and the present excess of one
decision. The top class gives up even that while its answer would still come in time. Three terms covered more than one fault:

| Term | Why it went |
|---|---|
| A relay for the witnesses' ballot | It needs a lost home and a cut link. It returns while a witness reports that link as silent. |
| The release after home's failover | The witnesses release the locks meanwhile, and a participant's next leader starts with the decision in its first entry. |
| The clock error on top of the decision | A witness that rejects a proposal as late only causes an abort, as a refusal would. |

The shortest timeout for a site 15 ms away fell from 30 to 25 ms.

**Wrong guess:** the least log latency of the last seconds is its base. With 4 and 8 ms syncs, seven fault scripts then missed P2. An idle log
takes one sync and a busy one two, and a burst is busy from its start. The base is therefore at least two syncs.

## Elections

Waiting for a 20 ms stall is cheaper than an election after 10 ms, which takes 3 ms more and then revokes and reruns every open attempt.

| Option | Verdict |
|---|---|
| A longer timeout for all, which the reserve follows | Worse on real processes: 92 to 93% of the top class. |
| The existing backoff | Each replica learns only from elections that it sees as needless, and the deposed leader learns nothing. The shortest timeout of the three decides. |
| Learn from the leader's silences | Not built. Healthy followers would then keep a stalling leader. |
| The successor finishes the logged blocks | Not built. It changes the commit protocol, and an election would still cost as much as most stalls. |
| **Learn from the replica's own stalls** | Chosen. It needs no election to learn, and a replica that does not stall keeps 10 ms, takes over and stays. |

The cost: if both followers have recurring stalls, a real failover takes up to 40 ms, and the reserve does not follow. I first counted the whole time since the last
event as a stall. Two 6 ms stalls and an idle heartbeat interval then raised the timeout to 23 ms, so only the lateness of a poll counts now.

Among three replicas, the answer to a pre-vote request is now the vote itself (`spec/election.pml`). With 10 ms round trips, a failover took 41 ms in the median, and now
takes at most 35 ms, so the reserve has 2 round trips instead of 3. The danger was a voter that restarts on an empty disk: the candidate has not entered the term yet, and so
cannot report it. The existing check of the grant's token covers that, as the mutation `candidate_ignores_restart` shows. Only the first election after a leader's silence
takes the short way. After a failed one, rivals need the pre-vote to compare logs.

### What stands in the way of 50 ms in three centers

The shortest timeouts with `nearest_sites` fell by 7 ms, to 49 ms for a site 9.8 ms away and 53 ms for one 15 ms away, in an idle simulated cluster. A rule's action also spends 2 ms
before it starts. By calculation, a crashed leader needs a lead of about 27 ms instead of today's 31. But a leader that cannot receive is replaced about one round trip later, and
P2 covers it too. Witnesses would release the locks without home, but the answer would still wait for home's failover. So followers must serve outcomes first.

## Hedges

Relays and copies to followers had three fixed counts for each 20 ms, which together allowed over 8,000 messages in that time. They now share one token bucket, and the
length of a peer's silence sets how deep a hedge may reach. The silence at which hedges start thus follows the distribution of the gaps, without an estimator. A leader also reports its recurring
stall, because a receiver cannot tell a stall from an idle link.

A bucket of 8,192 messages was too small: in the fault script `HomeCannotHearWitnesses`, with 30,000 calls/s, four answers were unknown. It has 32,768, of which
hedges without evidence may use the same 4,096 as before.

## Why 30 ms deadlines cost CPU time

A participant asks for recovery at about 20 ms, and the outcome arrives at about 25 ms. So every top-class action was recovered, and each message of that went to
three replicas. One simulated second had 239,000 messages with long deadlines, 553,000 with 30 ms, and 389,000 with the budget, of which the bucket's first filling paid for a part.
A participant also no longer asks a home that it hears before the deadline.

The recovery itself stays. If home freezes just before it sends an outcome, a participant that first waits for 5 ms of silence has its answer 33 ms later, by calculation.
Asking 3 ms later, which the first witness's wait allows, saved only 2% of the ballots. The next step would be that home sends the first witness the outcome, which then needs no ballot.

## Shedding

I expected the limit of open transactions to cause the lowest class's misses. In the simulator it causes none: a limit that never shrinks gave 88.9% against 88.7%. On real processes it had
cost about 6 points, so a delay that recurring stalls explain no longer counts. The main cause is the run queue's limit of 25 ms, which one stall and its backlog exceed, after
which a class is shed for 100 ms at every site that uses the stalled one. Twice the recurring stall is now allowed. A fixed allowance of 60 ms instead of 30 gained only 2 points at 50,000 actions/s, where the
stalling hot site lacks CPU time.

The allowance also admitted work below the waiting class, which then starved. The benchmark counts a lock probe that times out as a late lock. These are three seeds of
`firmdb-simbench` each, with the load above:

| While a class waits within the allowance | Violations | Top class, % | Second, % | Lowest, % |
|---|---|---|---|---|
| Nothing is refused | 35 | 99.93 | 99.71 | 88.4 |
| The lower classes are refused | 14 | 99.95 | 99.41 | 87.4 |
| **They are refused after one more stall length, and not for the top class's queue** | 21 | 99.91 | 99.67 | 89.0 |

Of the 24 that I listed, all but one were probes at the hot site that stalls.

## On real processes

Three alternating runs on a quiet 32-vCPU machine, without profile-guided optimization and before the last change to the run queue. The new build also has the
transport's changes, which alone left the top class at 95.5 to 97.0% (`stalls-and-retransmission.md`).

| `contended_hosts.toml` | 974354f | The changes above | Goal |
|---|---|---|---|
| Top class, % | 94.7 to 96.0 | 99.47 to 99.68 | 99.9 |
| Lowest class, % | 56 to 63 | 93.6 to 97.4 | 99 |
| Late answers and late locks | 48 to 133 together | 5 to 13, and 13 to 39 | 10 together |
| Leader changes | 150 | 36 to 38 | |
| Relayed messages | 350,000 | 24,000 to 33,000 | |
| Cores | 13.2 | 12.1 | |

`short_deadlines.toml` had 99.09 and 99.52%, and 97.9% in a run with 4% steal, on 12.3 cores. Before, it had 75.1, 62.1 and 6.9% on 15.1. `leader_faults.toml` passed all three runs
without a violation. `three_centers.toml` had 16 to 20% of the top class, and no violation.

## What remains

About a quarter of the top class's misses under stalls, and half of those at 30 ms, are commits that arrive after the deadline. A smaller reserve would only turn aborts into
more of them, so the path itself must get shorter.

In the simulator, at 4,000 actions/s for 15 s, the same stalls leave 99.91% of the top class and 99.98% of the lowest on time, with no violation. Those runs had 31 leader changes, as many as
runs of 3 s, so elections end once the replicas have learned. The lowest class's misses there are therefore a shortage of CPU time at one leader, which a cheaper action must cure.
