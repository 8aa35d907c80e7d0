# Commit protocol: home accepts last

## Problem

The starting design has four majority log writes in a row on an action's path: the vote, home's commit
proposal, the witness's acceptance, and home's record of having learned it. With 36 nodes on one disk a
majority write takes 1 to 2 ms, and the budget above the network floor is 8 ms, of which the witness
round trip takes 4.6.

## Options

| Option | Log writes in a row | Verdict |
|---|---|---|
| Starting design: home logs, then asks the witnesses | 4 | Correct, slowest |
| Home logs in parallel with the witnesses (plain Paxos) | 2 | Rejected on paper. If only home has accepted, a recovery by home and one witness must choose commit, possibly seconds after the deadline and after the readings expired |
| Commit if all participants voted yes, with no witness round | 1 | Rejected on paper. Recovery must ask every participant, so a frozen home plus one frozen participant blocks the rest, which P2 forbids |
| Witnesses first, home accepts last | 3 | Chosen |

With home last, its acceptance is the decision, so the separate "learned" record goes away. The first
write of the starting design told a successor that a commit might be out there. The attempt record does
that here, and it is written while the prepares are in flight.

## Decisions that followed

- **A new leader never resumes an attempt; it revokes it and runs the transaction again.** My first
  plan was to ask the participants for their votes again and repeat ballot 0. That needs a logged
  tombstone at any participant that answers "not prepared", because the deposed leader's prepare may
  still arrive and the deposed leader may still propose. It also cannot work for attempts with reads,
  whose read set is in the old leader's memory. Revoking costs one round trip to the nearest witness;
  [recovery-time.md](recovery-time.md) has its later changes.
- **Recovery is between two deciders, with the second phase started by the partner.** Participant-run
  Paxos takes two round trips to the farther witness: up to 30 ms on the reference grid, so the control
  point of a 50 ms action would fall at about 32 ms. The pairwise form takes one round trip to the first
  witness and one between the witnesses. A first draft sent the same ballot to both partners; they can
  then accept different values in one ballot. A ballot now has one partner.
- **Participants apply a decision only from the log.** Applying it on arrival would release waiters
  one log write earlier. But if that entry is lost, the next leader can propose a timestamp below the
  applied commit's, and the old leader's copy of the row then has the two writes in the wrong order.
- **Aborts of triggered transactions wait for a majority's disks**, because the outcome stream is
  replicated state. Releasing intents and answering a client's own abort do not. A stalled minority
  delays nothing, since any majority commits; a stall of every disk is outside P2's assumptions.

## Special cases and constants

The manual states the rules. These are their special cases and constants, as built.

### Normal path

1. H's leader executes the programs and seals their block. It appends a block record and sends each
   participant one prepare with its writes and guards. It does not wait for the record before sending.
2. A participant votes on the slots in order, so each sees the intents and promises of the earlier ones.
   It logs the writes as intents and votes yes, with one proposed timestamp for all of them. A slot that
   must wait votes later, with a new proposal. A yes vote is never withdrawn. A no vote is not logged.
3. With all yes votes, a slot's timestamp is its largest proposal. If the attempt read rows, or a site
   could not promise its part of a guard, H validates them at that timestamp, which fixes it. Any other
   slot can commit later too, and takes the largest timestamp of the slots that are proposed with it. A
   child also waits for its parent's logged commit, and takes a higher timestamp.
4. If the block record is logged and the control point has not passed, the leader that started the
   attempt proposes commit to the witnesses in ballot 0. No other leader ever proposes commit. Below the
   [top class](../docs/overload.md#top-class) and with time to spare, it asks one witness, and the other only if that one is late.
5. A witness logs its acceptance, unless the deadline has passed, the block is [closed](../docs/commit-protocol.md#garbage-collection),
   or a promise of a higher ballot precedes the record in its log.
6. On the first acceptance of commit, and if it has not revoked the proposal and the deadline has not
   passed, that leader logs H's own acceptance. That chooses commit: the only ballot 0 quorums are
   {H, W1} and {H, W2}, and H accepts last. H answers and tells the participants.

Until the deadline, a later leader of H also accepts commit, if a witness has accepted it and no revocation has been sent. It finds that acceptance in its
[failover buffer](#failover-during-recovery), or asks for it if two round trips remain. After the deadline, only a [recovery](../docs/commit-protocol.md#recovery) can still
choose commit, and only if a witness accepted it in time.

Without witnesses, steps 4 to 6 are one record in H's log.

### Timestamp locks

A one-shot writer takes these if its sensors are expected to report 0.5 times between its snapshot and its last proposal. After one
validation that a sensor has failed the threshold is 0.125, and after two it is 0. A child first waits for its parent's commit.

1. H chooses a timestamp c that is half a round trip + `max_clock_error` ahead. It requests the locks, and the earlier run's rows at c.
   A site delays that read until its time reaches c.
2. A site locks the rows exclusively, waits for their undecided intents, and grants c, or its clock if that is later. From then on, votes
   on those rows, and reads and validations at or above the grant, wait for the lock or take it away.
3. After a later grant, H raises c and reads again. A row that was written at exactly c restarts the attempt, because versions have no transaction id.
4. H runs the program and prepares a block of one. A participant that still has locks on all its rows, at or below c, proposes c and
   releases them. Any other proposes normally, and the reads are then validated.

Locks are not logged. The participant alone verifies them, so a failover costs at most an attempt. Scans and backups wait for them, and a home that is silent for 25 ms loses them.

### Early children

A parallel child starts while its parent is undecided, on a snapshot without the parent's writes. It is validated at a timestamp after
the parent's. In two cases it is discarded instead, and starts again after the parent's commit:

- It reads a row or a key range that the parent writes.
- It has read any row, and fails with `stale_reading`, `site_unreachable` or `limit_exceeded`. Those failures are not validated.

### Predicted children

When a rule's check that cannot write sends its first reads, H runs it once more without the missing rows. That run takes each
undecidable branch that triggers something. H starts the resulting parallel children as children of an undecided parent, so they
are prepared but not proposed.

| The check then | A predicted child |
|---|---|
| Commits with the same child at the same position: procedure, arguments, criticality and deadline | Is adopted, and proposed once the check's commit is logged, or without witnesses appended |
| Commits with another child, or its readings expire too early for the child's plan | Is aborted as never proposed. The real child starts afresh |
| Aborts, or sends any further request, which might wait for the child's intents | Is aborted |

A deadline is **short** if it leaves less than five vote round trips before the control point. A predicted child that meets another transaction is aborted, and the real child
starts afresh. Only in the [top class](../docs/overload.md#top-class) and with a short deadline does its prepare preempt or wait, so a wrong guess can then abort less critical work.

H predicts for the top class, and for a rule's other criticalities if one of their children in the last 10 s had a short
deadline. It does not predict for the top class while over 64 of its tasks are queued, for the others while the site sheds, for a rule
with `hold_off` or `shadow`, or while fewer than about a third of the rule's guesses are right. Nor does it predict while the check awaits anything
but readings: a read of a durable row can wait for a writer, which might wait for the child.

### Fences

A **fence** names a [superseded firing](../docs/rules.md#order-of-a-sensors-firings) with its descendants, and the highest criticality that it covers. Prepares,
reads and handoffs carry the fences of their firing. A site logs a new fence before it answers, and votes for no covered attempt afterwards.

An attempt that can be fenced has a **bound** at each participant: its proposal there, or H's site time at the prepare + 150 ms if that is higher.
Below criticality 15, without children, and with twice the time that votes and a validation take, the bound is the proposal alone.

| Case | Rule |
|---|---|
| An attempt would commit above one of its bounds | H validates it at every participant. One whose fence covers it, and whose own bound is exceeded, rejects it. |
| A new fence covers an undecided attempt | The site advances its clock to that attempt's bound. Fences therefore never make a clock lead by over 150 ms. |
| A read with fences has a snapshot below the site's clock at its latest fence, and a durable row that it reads has a later version or intent | The reader restarts with a later snapshot. |

So each covered attempt that writes at the site aborts, or precedes the firing that raised the fence in the serial order.

### Release

A participant's leader releases an attempt's intents before it has logged the outcome: for a commit when
the message arrives, and for an abort once a majority has then confirmed its leadership. An abort needs
that because a [forgotten](../docs/commit-protocol.md#garbage-collection) commit is reported as abort too, and a deposed leader may
still hold its intents. A busy leader uses its next entry as the confirmation, unless the deadline + 20 ms is less than four log
writes away. It acknowledges an outcome only after logging it.

The release changes only an **overlay** in the leader's memory, which indexes the intents by row and serves
votes and reads. Rows and the change stream change only through **apply records**. The leader appends one
for the committed writes that no undecided intent can precede, in the order (timestamp, transaction id).
A record is full at 8 KiB, and takes 512 writes of wider attempts. If an outcome releases more, the rest follows at one record for each log write.
A leader that steps down discards its overlay, so no write is lost or applied twice.

A follower stores votes as bytes and follows the apply records. It builds the overlay if it is elected.

### Returned values

An update can name columns to [return](../docs/transactions.md#returned-values). Every replica stores their values when it applies the write, until the block
is closed. The participant acknowledges that commit only with them, so H's repeated outcomes fetch them again after any failover.
H logs a slot's values once it has all, which records the outcome and answers the client. If they take 50 ms, or the control point has passed, it first
sends the bare commit, which the client reports if nothing follows. At the deadline it logs the outcome without them.

### Failover during recovery

Recovery messages go to all replicas of a site, as [hedges](../docs/commit-protocol.md#hedges). Near the deadline, so do proposals, acceptances, decisions and handoffs of children. A follower keeps the latest 1,024
for four failover times, in its **failover buffer**, and handles them if it is elected, so a failover adds no round trip. The buffered decisions, and a witness's steps of ballots above 0,
are part of the entry that starts its term, and so need no further log write.

Every site repeats its open requests and the results of its recoveries to a new leader. That leader asks about all its undecided intents, and resumes its most critical blocks first.

### Cut links

New work needs a direct link. A message that finishes work, such as a vote, a ballot, a decision or a handoff, is also
**relayed** through up to three other sites once either leader has not heard the other for 25 ms. A revocation, its reply and an unanswered handoff
are relayed regardless, and messages near their deadlines as [hedges](../docs/commit-protocol.md#hedges). Here and in recovery, a silence counts only beyond either
leader's [recurring stall](../docs/replication.md#stalls).

Heartbeats list their sender's round trips and silent links, so a site uses the shortest relays that reach the destination. The [control point](../docs/scheduling.md#control-point) reserves
time for them. Messages of clients, those over 256 KiB, and those between the replicas of one shard, are not relayed.

### Hedges

A cut or a failure loses messages before it is detected, so those [for all replicas](#failover-during-recovery) get **hedges**: copies to the followers, and relays.
A leader pays for them from a bucket of 32,768 messages, which gains a tenth of its other messages, and at least 48 in 20 ms. The refill scales with the
[redundancy budget](../docs/scheduling.md#load-policy). While a link seems to work, hedges may use an eighth of the bucket, and below the top class a sixteenth. From 5 to 15 ms of silence, that grows to
all of it, so frequent delays leave enough for a real fault.

### Splits

A fired transaction that is proposed, and whose home reaches no witness, stays undecided until the repair. Home logs
`outcome_unknown` on its outcome stream at the attempt's deadline, or 10 ms later if it still hears a witness. The outcome
follows as a second record.

A prepare describes the slot's children whose home is the receiver, which logs them with its vote as **expected**.

| Record in that site's log | An expected child | A refused one |
|---|---|---|
| The parent's abort, as its first outcome there | Is dropped without an outcome | Is dropped |
| The handoff | Starts | Is dropped, and does not start |
| A refusal, which the leader appends at the child's control point | Is refused, with its contingency | |

A commit needs that vote, so every handoff finds its child in one of these two states.

A site that does not vote on the parent knows nothing of a child until its handoff. If that site is silent and has not confirmed the handoff
10 ms after the child's deadline, the site that fired the child logs `outcome_unknown` on its own stream.

### Garbage collection

H **forgets** a block when every slot has an outcome and its participants have acknowledged logging it. The
abort of a never-proposed slot needs no acknowledgement, and no abort needs that of an unreachable site.

H's heartbeats carry a **watermark**: a floor, and a list of exceptions below it. Every other block below the
floor is **closed** for good. A block is closed only if H has forgotten it, or if an earlier leader started it
and never logged it, and so never proposed it. An open block becomes an exception after 250 ms, so a silent
participant or a long deadline keeps no other block open. A heartbeat lists at most 64 exceptions, with the floor at the next
open block. If there are more, a message of the lowest priority lists up to 65,536, once a second.

A participant that holds intents of a closed block, and has logged no outcome for them, therefore holds an abort. It asks H to confirm that.
H also repeats an outcome when a participant preempts a slot that has ended.

| Role | While the block is open | Once it is closed |
|---|---|---|
| H's leader, of the block's term or a later one | Answers with each chosen outcome | Answers abort |
| Participant | Keeps a tombstone for each slot with a logged outcome, and does not vote on that slot | Drops the tombstones once its intents are gone, and ignores prepares |
| Witness | Keeps its promises and acceptances | Drops them, ignores ballots, and answers a request for recovery with abort |

A participant or witness acts on a watermark only after logging it. It logs one only if that closes a block
that it stores, and lets the record wait about 500 ms for an entry to share.

A client's transaction id has a separate fence, the **horizon**: a time in H's log that trails
[steady time](../docs/clocks.md#steady-time) by 25 ms and never falls. H keeps the id's tombstone until the horizon passes its deadline, and starts no request whose
deadline is at or before the horizon. So a repeated request cannot commit twice.

`get_outcome` **fences** a single id that H is not running, if the asking client created it and has given its result, or if its
deadline is over 61 s ahead. H logs that no role may use it, and reports `no_effect`. It fences none while it stores the owners of 262,144 ids,
or half as many for a role that cannot write. Ids over 61 s ahead have a quota of their own, 4,096, and only for roles that can write.

No safety property depends on clocks: a wrong clock only moves the horizon or the timeouts. The deadline
in an id is a steady time too, so the horizon fences no new request after the clocks are set back.
