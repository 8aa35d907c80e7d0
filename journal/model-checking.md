# Modelling the commit protocol and intents

## Problem

The commit protocol is Paxos with two shortcuts (ballot 1 has no first phase, and ballots with home
ignore ballot 0), unlogged aborts and garbage collection. It had been reviewed on paper only. The
check had to be exhaustive and still fit in about three minutes.

## Choices

- **Messages are sets that only grow**, not channels. Loss, duplication and reordering then cost no
  states. One attempt with five ballots has 1.3 million states. Channels were not tried.
- **One process of atomic steps.** Partial-order reduction has nothing to reduce, but each step is
  also an inline that the progress check can call.
- **Progress is a safety assertion.** With arbitrary timeouts, two ballot owners can preempt each other
  forever, so an LTL "eventually decided" is false for any Paxos. Instead a deterministic repair round
  runs from every reachable state, for each silent decider. The mutations `no_witness_recovery` and
  `no_home_ballot` show that it can fail.
- **Several small searches instead of one product.** These did not fit:

| Bounds | Stopped at |
|---|---|
| Two attempts with ballot 2 | 3.6 million states, 45 s |
| Garbage collection with ballot 4 | 6.0 million, 45 s |
| Three terms, two attempts, two participants, no witnesses | 6.0 million, 45 s |
| Three transfers with a leader change | 18 million, 3,000 MiB |
| Three transfers with a clock jump and values 0 to 3 | 15 million, 60 s |

## Findings

Neither of the first two models had a counterexample. Writing the commit model exposed conditions that the first
description of the protocol did not state. Each was found by reading, and then confirmed to be
necessary by a mutation.

| Condition | Without it | Mutation |
|---|---|---|
| A leader remembers its unlogged aborts and refusals | A duplicate request commits after the client accepted the abort | `leader_forgets_answer` |
| A participant acknowledges a decision only from its log | A deposed leader acknowledges, home forgets, and the real leader aborts a commit | `acknowledge_without_logging` |
| "No record" includes attempts that are only in memory | A participant aborts an attempt that then commits | `forgotten_before_logged` |
| A new leader first applies an entry of its term | An earlier term's attempt appears later, and nobody settles it | `serve_before_catch_up` |

Agreement among the deciders does not survive garbage collection: witnesses that forgot a commit can
later choose abort (`witnesses_abort_collected_commit`). The property is therefore stated over the
decisions that sites act on, and no site may assert that all announced decisions agree.

In the intent model, recording the commit timestamp during validation looked like an optimization.
Without it, two transfers that prepared in opposite order wait for each other until a timeout
(`timestamp_not_recorded`).

## Counterexample: a witness must not vote on a closed block

The first design of watermarks let a witness drop its state for a closed block, and treat later ballots
as on fresh state. The search finds this in 20 steps (`closed_witness_joins_ballots`):

1. W1 accepts commit in ballot 0. A participant asks for recovery, and W1 sends ballot 2, which is delayed.
2. Home revokes, W2 accepts abort, and home chooses abort.
3. The participant's new leader logs the abort and acknowledges it. Home forgets the block.
4. The watermark reaches W2, but not W1. W2 drops its acceptance of abort.
5. Ballot 2 arrives. W2 takes W1's value, and W1 chooses commit and announces it.
6. The participant's deposed leader still holds the intents. It releases a commit on arrival, so its
   snapshot reads return an aborted write.

A false abort is harmless, because an abort waits for a confirmation of leadership. A false commit is not.
**A witness therefore ignores every ballot of a closed block, when it applies the record.** Confirming
leadership for commits too would also be safe, but would delay every release.

Collection by horizon had the same flaw, because the horizon rejected only ballot 0. The model missed it
because it checked an outcome only when a participant logged it. It now checks each announced commit.

## Two conditions on a participant's commit timestamps

Both came from comparing the overlay model with the first version of the voter.

- **A commit can be below the leader's own proposal** (`commit_below_unlogged_proposal`). A deposed leader
  votes, and its record is lost. Its successor votes with a lower proposal, and a copy of the commit reaches
  the deposed leader. An assertion that a commit is at or above the intent's timestamp would crash it. It must
  ignore that commit or step down.
- **The ceiling of the entry that holds a commit must cover its timestamp** (`clock_ignores_resolutions`).
  Otherwise the next leader can propose below a logged commit, and apply writes out of order. Appending a
  record can seal a full entry, so the leader observes the timestamp before it appends the resolution.

## Models of the block engine

- **Two small new models instead of more slots in `commit.pml`.** Slots are independent instances, so a search
  of two would be about the square of one (0.9 million states). `block.pml` keeps only what slots share: the
  witness's log, the masks and the forget record. `overlay.pml` takes decisions as given.
- **Reads are an invariant, not a transaction.** `overlay.pml` checks every read that either leader would serve,
  in every state, which costs no states.
- **Watermarks are cheaper than horizons to search**, because a site can log one only after home has forgotten
  the block. `garbage_collection` fell from 1.4 to 0.35 million states, and now includes ballot 5 (3.3 million).
- Without watermarks, one record stands for a dropped slot's abort and forget records. With both, `retry` passed
  6 million states without finishing; it now has 4.4 million.

| Overlay bounds | Result |
|---|---|
| Two writers, three pending records | No error in 15.4 million states; too slow to keep |
| Two writers, two pending records | No error in 3.2 million; kept |
| Three writers of one row, one pending record | Stopped at 18 million, 64 s |

| Condition | Without it | Mutation |
|---|---|---|
| A witness tests the watermark when it applies a ballot | A ballot that is appended behind the watermark runs on fresh state | `closure_checked_on_append` |
| The record that drops a slot precedes its transaction's next attempt | A new leader inherits two undecided attempts | `drop_not_logged` |
| A closed witness answers a recovery request | A dropped slot's intents stay while home is silent | `closed_witness_ignores_recovery` |

## The searches and their sizes

With `JOBS=6` on a loaded 32-vCPU AMD EPYC virtual machine, the `verify` checks take 171 s in all.

### Commit protocol

`commit.pml` follows one transaction through a client or a parent, home's leaders and log,
two witnesses and the participants. Each attempt is a block of one slot.

- Any message may be lost, duplicated or reordered, and any timeout may fire at any time.
- A new leader of home inherits any prefix of the records that were not yet durable. A deposed leader
  keeps running on its old state, and publishes watermarks.
- Each site logs a watermark at any time after it is published, or never.
- Home's horizon passes the client's deadline at any time, so the result does not depend on clocks.

| Promise | Assertion |
|---|---|
| P1 | All sites act on the same decision, and every announced commit is that decision. A commit has every participant's intents, and each applies them once. Nothing commits once the client has accepted an abort |
| P2 | From every reachable state, with any one decider silent and all messages in transit lost, one round of timeouts resolves every intent |
| P4 | At most one attempt commits, and a child only if its parent's commit is logged. A new leader inherits at most one undecided attempt of a transaction |
| Collection | From every reachable state, with no site silent, one round removes every record, tombstone and ballot |

| Search | Terms | Attempts | Participants | Highest logged ballot | Also | States |
|---|---|---|---|---|---|---|
| `recovery` | 2 | 1 | 2 | 5 | | 1,376,478 |
| `garbage_collection` | 2 | 1 | 2 | 5 | Watermarks | 7,364,816 |
| `retry` | 2 | 2 | 1 | 1 | | 9,047,658 |
| `parallel_child` | 2 | 2 | 1 | 1 | A read-only parent, and a restart before the abort is applied | 10,351,045 |
| `early_child` | 2 | 1 | 1 | 3 | A child that starts before its parent is decided, watermarks | 222,250 |
| `early_child_retry` | 2 | 2 | 1 | none | The same child | 68,723 |
| `client_fence` | 2 | 2 | 1 | none | The client's tombstone expires | 210,816 |
| `three_terms` | 3 | 1 | 1 | 5 | | 7,937,231 |
| `no_witnesses` | 3 | 2 | 1 | none | Watermarks | 1,806,847 |

| Case | Scenario |
|---|---|
| `deposed_leader_aborts` | A leader answers abort, and its successor commits |
| `accepted_fenced_and_silent` | One witness accepted ballot 0, the other promised a higher ballot first, and they decide without home |
| `prepare_follows_abort` | A participant logs abort while the prepare is in transit |
| `retry_races_attempt` | An attempt commits while the previous one still has intents |
| `parent_lost_after_child_started` | A child has intents when the next leader aborts its parent |
| `inherited_child_dropped` | A new leader drops the slot of a child whose parent has no logged commit |
| `restart_before_abort_applied` | A child starts its next attempt while the record that aborts the previous one is not yet durable |
| `decision_collected_while_paused` | A participant resolves its intents after all three deciders forgot the block |
| `witnesses_abort_collected_commit` | A witness answers a delayed request with abort for a closed commit. Every participant has logged the commit, and ignores it |
| `unseen_block_closed` | A new leader closes a block that it never saw, while a participant holds its intents |
| `duplicate_after_tombstone_expired` | A request reaches a leader that has dropped the tombstone of its commit |

### Elections

`election.pml` has three replicas, which may answer a pre-vote request with the vote of the next term. It asserts that a term has one leader, whose log has
the committed entry. `election` searches two terms, and `election_restart` one term in which a replica restarts on an empty disk. Logs are not truncated.

### Replication

`replication.pml` has elections, appends, commits without the leader's disk, and [restarts](../docs/replication.md#restart) on an
intact, old or empty disk. It asserts that a term has one leader, that a log's last entry determines the rest, and that each
committed entry is on a disk, in every later leader's log, and in every log that could win one more election.

It also has membership changes by joint consensus. [The journal](membership.md) lists
their rules and the abstractions. Pre-votes, early votes, checkpoints, file status and progress are not modelled.

| Search | Voters | Terms | Restarts | States | In CI |
|---|---|---|---|---|---|
| `three_replicas` | 3 | 3 | 3 | 423,338 | Yes |
| `five_replicas` | 5 | 1 | 2 | 141,023 | Yes |
| `five_replicas_with_election` | 5 | 2 | 2 | 1,474,788 | No |
| `replace_voter` | AB to BC | 2 | 2 | 172,206 | Yes |
| `move_leader` | ABC to BCD | 1 | 2 | 6,826,167 | No |
| `move_with_election` | ABC to BCD | 2 | 1 | 1,454,205 | No |
| `three_to_five`, `five_to_three` | 3 to 5, 5 to 3 | 1 | 2 | 6,896,519 and 4,844,863 | No |

### Slots of one block

`block.pml` has two slots, which home proposes together or apart. One takes the normal path, and the other
may also be revoked or recovered. A witness applies each record at any time after appending it, with up to
three pending. The search `two_slots` (288,494 states) asserts that all sites agree on each slot.

Its mutations show that a witness must compute the accepted mask, and test the watermark, when it applies a
record, and that home must keep a block until its last slot is finished.

### Overlay

`overlay.pml` follows a participant's votes, resolutions, apply records and watermarks through its log and
one leader change. Home picks any commit timestamp from the proposal up, and reports a commit as abort once
it is acknowledged. The new leader inherits any prefix of the pending records. The deposed leader keeps
receiving outcomes and serving reads up to its ceiling.

| Promise | Assertion |
|---|---|
| P1 | Only a committed write applies, and only once. No vote is logged after its slot's outcome |
| P3 | A row's writes apply in (timestamp, id) order. In every state, each read that either leader would serve sees exactly the commits at or below its timestamp |

| Search | Transactions | Timestamps | Pending records | States |
|---|---|---|---|---|
| `two_writers` | One writes two rows, the other one of them | 3 | 2 | 3,222,239 |

The case `commit_below_unlogged_proposal` shows that a deposed leader can receive a commit timestamp below its
own proposal, because its vote was lost and its successor voted again.

### Intents

`intents.pml` runs three transactions over two sites with one row each, from all initial values in
0 to 2. It models proposed timestamps, slots that vote in turn with one proposal, application in serial
order, interval guards, shares and promises, preemption, validation, raised commit timestamps, snapshot
reads, timestamp locks, clock jumps, timeouts and a leader change.

When nothing but a timeout can happen, every transaction must have ended, which excludes deadlock.
The commits are then executed one at a time in (timestamp, id) order. Each read, written version,
guard result and final row must match, and each reported guard failure must fail there too.

| Search | Transactions | Clock jumps | Leader changes | States |
|---|---|---|---|---|
| `block_of_three` | One block: a blind write, a single-site guard, a transfer | 1 | 1 | 479,964 |
| `block_of_transfers` | One block: three transfers | 0 | 1 | 858,105 |
| `block_and_snapshot` | A block of a single-site guard and a transfer, a snapshot read | 1 | 1 | 963,232 |
| `three_transfers` | Three transfers | 0 | 0 | 4,959,309 |
| `deposit` | Two transfers, an addition to both rows | 1 | 0 | 13,919,313 |
| `withdrawal` | Two transfers, a single-site guard | 1 | 1 | 3,854,560 |
| `snapshot` | Two transfers, a snapshot read | 1 | 0 | 6,489,832 |
| `blind_write` | A transfer, a single-site guard, a blind write | 2 | 1 | 7,670,541 |
| `write_skew` | Two that each read the row that the other writes, a snapshot read | 1 | 1 | 7,909,219 |
| `exact_read` | The same two, a transfer | 0 | 1 | 6,900,346 |
| `lock_and_snapshot` | A copy under a timestamp lock, a snapshot read, an addition | 0 | 1 | 1,850,860 |
| `lock_and_tie` | The same with a single-site guard | 0 | 1 | 385,036 |
| `lock_and_validation` | Such a copy, a validated one, a single-site guard | 1 | 0 | 1,151,569 |
| `opposite_locks` | Two such copies, a transfer | 0 | 0 | 2,995,387 |

In the searches with a block, home may raise one commit timestamp by 1 or 2. The case
`transfers_in_opposite_order` shows that two transfers prepare in opposite site order, and the mutation
`no_escrow` that guards break without promises.

### Used columns

`columns.pml` has a [scan](../docs/transactions.md#wide-transactions) of one row beside three updates, puts or deletes, with ties, freed versions and a leader change.
The search `used_columns` (4,797,757 states) asserts that a valid scan has read the row as it is at its position.

### Remote child

`handoff.pml` applies the vote, the parent's outcomes, the refusal and the handoff of an [expected child](../docs/commit-protocol.md#splits)
in every order. The search `remote_child` (17 states) asserts that the child has at most one outcome, that it runs only
after its parent's commit, that its site needs no further message to give it an outcome, and that its entry is removed.

### Returned values

`returned.pml` follows the [values](../docs/commit-protocol.md#returned-values) of one slot from two participants through lost messages and home's failovers. The search `returned_values`
(156 states) asserts that home can get each value until it has logged all, and that the stream has one record.

### Upgrade

`upgrade.pml` [finalizes](../docs/formats/versions.md#finalization) a shard while an operator restarts one replica at a time on either binary. No old binary meets new data,
it can return until the acceptance, and that stops at most the replica being restarted.

### Catalog handover

`catalog_handover.pml` moves the catalog between two sites while copies of one script arrive. The search `handover` (124 states) asserts one writer for each version, and that the script applies at most once.

### Site recovery

`site_recovery.pml` follows one slot while any of its home, its witnesses and one participant are [replaced](../docs/site-recovery.md), and their old incarnations keep running.
The searches `lost_site` (725,581 states) and `lost_sole_decider` (5,121) assert that the survivors agree, and that the report lists every commit that is lost in part.
