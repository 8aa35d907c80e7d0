# The commit path under stalls and short deadlines

Simulated figures are from `firmdb-simbench --imitate-servers --work-cost-us 4`, with a temporary dump of each action's stage times. Short runs have 2 to 4.5 s at the
workload's peak, 14,000 sensors and 2,000 checks/s.

## A link that has become slower

`lossy_wan.toml` had one `outcome_unknown` in two of six real runs, 0.15 to 0.3 s after 12 ms were added to the round trips of its origin. The suspects were the
hedge budget and the reserve at base delays. The whole workload did not fail in the simulator, because it needs a proposal within a few milliseconds of its control point.
A sweep over deadlines does: with links that had become slower 80 ms earlier, `FiringSweepTest` had 218 unknown answers, and outcomes 22 ms after their deadlines.

The base was the least sample of one to two seconds, so home planned its revocation with a round trip that was 12 ms too short. A queue and a longer route differ in
their duration, so four heartbeats in succession now replace the base, unless a recurring stall explains them. The sweep then has no unknown answer. Planning at present
delays would also have fixed it, but that is what cost 3 points under stalls (`stalls.md`). For the first 80 ms, the old base still applies.

## What misses 30 ms

**Wrong guess:** the length of the path. In the simulator, the p99.9 of direct actions was 28 ms and every miss of 23 in 10,713 had another cause. Its predicted child had met
the lock of a background transaction, had yielded, and had started again after its check, 8 ms later. That happens to one action in 450.

| Option | Verdict |
|---|---|
| The child waits until it is adopted | The adoption takes as long to arrive as a second prepare. |
| It votes beside the lock, which is revoked at its commit | Meanwhile the holder's next statement could see the child's write at another site. |
| Every predicted child preempts | That aborted an operator's block for nothing (`bugs/rules_wrong_prediction_aborts_operator.md`). |
| **Only one of the top class that has no time for a second attempt** | Chosen: 99.785% became 100%. |

One real run of `short_deadlines.toml` then had 100%, after 99.54 to 99.82%. Two of `lossy_wan.toml` had no violation.

## Three centers

With replicas at three sites, the control point was 31 ms before the deadline, and votes take up to 19 ms after the reading. So 50 ms had 39% in the simulator.

The proposal was witnesses in place of that reserve. They would add 11 ms to each commit, and release only the locks: a fired transaction's answer has a position in home's
stream, so it would still wait for home's failover. I therefore measured what a failover really takes, with `FiringSweepTest`. These are the latest outcomes, in ms after the deadline, where 20 is allowed:

| Reserve | Control lead | Leader dies | Leader cannot receive |
|---|---|---|---|
| Before | 31 | 6.9 | 13.7 |
| The longer of two cases, and not their sum | 22.6 | 15.2 | 21.5 |
| And a faster election after lost input | 22.6 | 15.2 | 14.2 |

- **Two cases.** The formula had the decision's log write, the failover, and then the successor's log write. Without witnesses no fault needs all three. A leader that has sent the decision leaves its successor
  nothing to write, and one that has not sent it failed before the control point.
- **The real distance.** The last heartbeat and the answer travel between home and a follower, 2.3 ms, and were counted at half of the round trip between the followers, 3.6 ms.
- **Lost input.** The followers ignored a leader's first report for a round trip, which between sites is longer than the timeout that it shortens. When I removed that, nothing changed:
  the leader's last entries then outdated the pre-vote request. They now stop 2.5 ms sooner.
- **Children.** A parent reserved a failover for each child. Only a handoff needs that, because any other late child is refused in the entry that creates it. Every check has children, so this alone would have kept the old control point.

With 0.2 ms of jitter and 125,000 transactions/s at one site, the first formula left a client's answers 0 to 0.5 ms late. Clients give up 3 ms early, so their transactions now reserve that too.

The short run of `three_centers.toml` went from 52% to 99.79% of the eligible top class. The whole workload had 99.82%, and 93.9% of the offered.

Half of its misses outside the failovers had a retransmitted read, after which the check's own log write passed the control point. A child without witnesses need not wait for that write, because only a later record of the same log can commit it
(`witnessed_child_skips_parent_log` shows that one with witnesses must). That raised the share of the offered to 97.4%, and lowered the p99 from 30.6 to 29.2 ms. The eligible share stayed at 99.83%: the loss of the center cost 40 actions instead of 28,
and the leadership's return 15, of the 80 that the goal allows.

On real processes, before that last change, runs without steal had 92 to 93% of the offered instead of 16 to 20%. They had no violation and a p99 of 32 ms, and failed only the threshold of 99.8%. A run with 2 to 3% steal had 96.5% of the eligible.
The control point is about 25 ms after the reading, and real votes have a p99 of 23 ms.

Not built: a successor that serves from its election, because the vote can prove that its whole log is committed. It would have to hold every abort until its first entry is committed, since the old leader's
last entry can still win a later term. That saves 8 ms in one case and 3.5 in the other, so 3.5 ms in all.

## What misses on separate machines

The stage times of two `storm.toml` runs with a machine for each node, and each action's deadline, showed where its misses end. The aborted top-class actions of those runs had a median of 31 and 28 ms
left, and up to 76 ms, while a proposal takes 16 ms to become an answer. So the reserve was still too large, although the simulator's is 15 ms under the same stalls.

The reserve has up to five log writes at their "base" time. That was the least *mean* latency, or twice the mean of the last four syncs. A mean includes the thread's backlog, and one sync of 8 ms moved
the control point by 15 ms. The simulator's syncs never vary. The base is now the least latency of the last 80 ms plus the least sync. It stays at the mean up to 2.5 ms, so a quiet machine reserves what it did. In
`RecoveryTest`, 50 ms of slow syncs refused a deadline of 50 ms before, and no longer do. In the simulated `contended_hosts.toml` it gains nothing: 99.40% before and 99.34% after, with deadlines of 45 to 120 ms.

**Wrong guess:** the least sync can replace the mean in the failover's reserve as it is. The mean had included the wait for a running sync, and the script with 8 ms syncs failed. The threshold is therefore 2 ms instead of 4.

## A successor asks the witnesses

A fifth to a third of the simulated misses under stalls followed an election, with deadlines of up to 110 ms. The successor revoked each inherited attempt in 14 ms, and then repeated it in 28. Most of them had been proposed and accepted, but the acceptance is
copied to followers only near the deadline.

| Option | Verdict |
|---|---|
| The successor collects the votes again, and proposes | The old leader aborts unproposed attempts without its log, and may have proposed another timestamp. Both need new rules. |
| Copy every top-class acceptance to the followers | 5,000 more datagrams a second, for a rare event. |
| **The successor asks for the acceptances, and revokes a round trip later** | Chosen. The reply is a copy of an earlier message, so the model already covers it. An unproposed attempt loses that round trip. |

With 10 ms round trips, such a commit now follows the election by under 15 ms. In two short runs under stalls, the aborts after elections fell from 31 to 17 of 27,000 actions. The total, 99.37% before and 99.39% after, is within the noise.

## Recoveries at 30 ms

A participant asks for recovery about when home logs the commit. Home now tells the first witness, which waits as long as it would for a proposal at the control point, and forwards the commit without a ballot.

| 2 s at the peak | Witness ballots | Messages between sites |
|---|---|---|
| Before | 10,265 | 677,000 |
| Home tells the first witness | 3,675 | 644,000 |
| Also no hedges for a request while home is heard (not kept) | 3,524 | 634,000 |
| `storm.toml`, for comparison | 0 | 460,000 |

The rest of the difference is mostly hedges. Near deadlines they spend their whole budget, so the hedges that one message saves go to the next. The requests themselves cannot be later: a distant participant must ask before home's message can reach it.

## The wait for a log entry

An entry waits for the previous one's sync, which was estimated as the mean latency less the round trip, up to 2.2 ms. Under stalls that is always 2.2 ms, although the sync takes 0.8, and an action waits four times.
An entry with a top-class record now waits only for the least recent sync. With two seeds under stalls, the median fell from 31.5 and 31.1 ms to 30.7 and 30.4, and the share on time rose from 99.29 and 99.42% to 99.50 and 99.53%.

## What stands in the way under stalls

Real runs of `contended_hosts.toml` had 99.72 and 99.78% before the changes to the log's base time, and 99.61 and 99.73% after them, but with 2 to 3% steal. So no gain is shown there, and the goal of 99.9% is missed.

In the simulator, the control lead of 15 ms now equals the time from a proposal to its answer, so a smaller reserve gains nothing. Of 88 misses in one run, 46 were aborted or refused without an election, 26 were commits that were answered late,
and 16 followed an election. 70 had their home at one of the four stalling sites. In 23, the answer took over 12 ms after a commit that was appended in time. The proposals for a shorter path, none of which is built:

| Design | Misses that it could save | What prevents it |
|---|---|---|
| Home logs its acceptance during the witness round | Those 23, and a few by a later control point | A fired transaction's answer is a position in home's stream, which only a log entry after the decision fixes. A position that is reserved at the proposal would block the stream of a new leader that reaches no witness. |
| Followers serve outcomes | About half of the 23 | A follower learns of the commit from the stalled leader. It would need the other follower's acknowledgement, and both run only 56% of the time. |
| Followers acknowledge votes to home | Few: the stall is mostly home's | It triples the votes' datagrams. |
| Votes to the witnesses too | None | The proposal also waits for the check's commit. On separate machines it left a median of 1.1 to 1.5 ms before the check's answer arrived, so the votes were not the last. |

The storm's datagrams are unchanged. Each top-class event needs about 18 urgent messages and their copies, and none of these designs removes one (`datagram-count.md`).

## Timers of recovery

These only decide how soon an outcome comes. They affect no safety property.

| Who | Rule |
|---|---|
| A participant | Times its request to reach W1 at the attempt's recovery time or, while it hears H, when a proposal of that time would be logged there. It asks at once if H is unreachable, or if a backward clock step has left the deadline over 61 s ahead. After a smaller step it asks only H, from the time that the attempt had left. |
| A witness | Logs a proposal for a block in recovery without the usual interval between entries. |
| W1 | After ballot 2 with an acceptance of commit, and while it hears W2, defers ballot 3 until W2's reply is overdue, but not beyond the last time at which the revocation can end by the deadline + 20 ms. Its new leader completes the ballot from W2's buffered acceptance. |
| H | Sends a higher ballot to W2 at the last time at which that can release the locks in time. After that time, it first awaits W1's reply, and until the timeout if a relayed ballot would end later. If it learns of W2's acceptance before it has sent the revocation, it sends only the higher ballot. It revokes earlier while the links to both witnesses may be cut. |
| A sender, under 5 ms of silence | Copies and relays the first 8 messages of each 20 ms. It copies up to 256, unless the round trip was 3 ms above its base in the last 100 ms. |
| A sender, after more | Also hedges the messages of the last round trip and 25 ms. It ignores a report of silence that its own stall explains. |
