# Membership changes

## Problem

A shard's replicas were fixed. The proposal was learners and joint consensus, as in Raft. But Raft trusts every disk, and FirmDB lets a minority
restart on old or empty ones. An old disk also has an old *configuration*, so a restarting replica does not know whom it must ask.
The proposed invariant was:

> A restarting replica adopts the configuration of the greatest log among its replies, and needs a floor from each of its voter sets.
> Of n voters, n − quorum + 1 + min(unverified, tolerated) must answer, itself included. Removed replicas count toward their old
> configurations' damaged minority.

No model covered the restart protocol, so `spec/replication.pml` has both that and the proposal. A replica is *damaged* from a start on an old or empty
disk until it has caught up, and *unverified* from any start until then.

## Results

1. **The existing protocol could lose a commit** with three replicas and three restarts. It is [fixed](bugs/storage_restarted_leader_lowers_floor.md).
2. **The proposal's floor rule holds** within the bounds below, if every voter set that was ever appended keeps its bound on damaged replicas.
3. **Its fault assumption is too weak.** Counting *removed* replicas toward the old set is not enough: the old set's bound also binds the retained ones.
4. **The epoch must change for everyone whom the restarted replica may not ask**, not only while the configuration is joint.

| Counterexample | Steps | Rule that excludes it |
|---|---|---|
| `retire_at_commit`, ABC to BCD | A, B and D commit both configuration entries, and C receives neither. A and B restart on empty disks. A hears B and C, which are all of ABC, and is caught up with an empty log. A and C can elect a leader. | 12 |
| `retire_at_commit`, 3 to 5 (found after 3.4 million states) | Five voters tolerate two damaged disks, but two among the first three break the first set's bound. No replica was removed, so the proposal's assumption holds. | 12 |
| `retire_with_few_retained`, AB to BC | Everyone stores the change. Removed A and retained B restart on empty disks, answer each other, and form AB again. | 12, 13 |
| `three_voters_keep_epoch`, ABC to BCD | Leader A has appended BCD and then e. B acknowledges e, restarts without it, and hears C and D, which lack it. No configuration is joint, and each has three voters. C then acknowledges e, and A commits. B and D can elect a leader. A is no voter, so B never asked it. | 9 |
| `floor_only_from_new`, ABC to C | A appends the joint entry, and truncates it for a leader of term 2, which commits with A. A restarts on the disk with the joint entry, and asks only C. | 7 |
| `nonmember_counts_itself`, ABC to ABD | D restarts empty, sees the configuration ABC, and counts itself as a respondent. One stale and one damaged voter then suffice. | 7 |

## Rules for the implementation

The names are the mutations that fail without a rule. "Not modelled" marks what was only reasoned.

**Log and elections**

1. A replica's configuration is that of the last configuration entry in its log, committed or not. A truncation restores the previous one.
2. A change appends (old, new), and then new (`no_joint_configuration`). The leader appends either only when it has committed an entry of its own term
   and its current configuration (`leave_uncommitted_joint`). A successor finishes the change.
3. Commits and elections need a majority, n / 2 + 1, of each set in the leader's or candidate's configuration (`joint_needs_only_old`, `joint_needs_only_new`).
4. Only members of a set count toward it (`learner_counts`), which also applies to the leader (`removed_leader_counts_itself`).
5. A replica votes and accepts entries without consulting its own configuration. It is safe for a removed replica to keep leading or to campaign.

**Restart**

6. After each reply, take the configuration from the greatest log among the replies and the replica's own (`floor_from_own_configuration`).
   So replies carry configurations, and learners and removed replicas may answer too. The floor and the term are the greatest of all counted replies.
7. For **each** set of that configuration (`floor_only_from_old`, `floor_only_from_new`), n − quorum + 1 + min(unverified, quorum − 1) members must have answered.
   Both counts include only members of that set (`unverified_peers_not_counted`), and the replica itself only if it is one (`nonmember_counts_itself`).
8. If any counted respondent is unverified, all counted replies answer probes sent after the last epoch change
   (`unverified_replies_from_any_time`, `caught_up_replies_from_any_time`).
9. **Every** replica changes its epoch when it first answers a restarted peer, whatever its own configuration (`three_voters_keep_epoch`). It may keep the epoch
   toward the replicas that the peer's probe promises to hear, and the reply then counts only once those have answered (`promise_broken`). [Why](#the-cost-of-rule-9).
10. A learner restarts by the same rules, because it may have been a voter on a newer disk. It neither votes nor counts until it has caught up.

**Fault bound**

11. Start a change only if at most quorum − 1 of the new set are damaged. From the joint entry on, that bound applies to both sets. In practice, promote only caught-up learners.
12. The old set's bound ends only when both of these hold. Report a change as complete only then.
    - The new configuration is committed, and **every** retained voter is caught up and has stored it (`retire_at_commit`). A majority is not enough.
    - There are more retained voters than the new set tolerates (`retire_with_few_retained`).

    An old disk that asks the old set then reaches an intact replica that knows better. The second condition holds for 3 to 5, 5 to 3, 3 to 2 and a move of one replica.
13. Otherwise the old set's bound never ends. That is so for 1 to 3, where the first replica on its old disk is a quorum by itself, and for a move of two out of three.
    No protocol can help, since such disks are indistinguishable from the shard before the change (only the second kind is modelled, as AB to BC). Refuse those changes, or record the configuration outside the disks.
    Successive single moves probably end in the same state, once too few of an earlier set remain (not modelled).
14. An empty disk has the shard's *first* configuration in the model. So a joining replica must never take a voter set from an edited cluster file: three empty
    replicas would start a second shard. A removed replica should keep a tombstone instead of an empty directory (both not modelled).

## The implementation

| Decision | Chosen | Rejected, and why |
|---|---|---|
| Configuration | Two voter sets and a phase (`learning`, `joint`, `retiring`, `stable`), 3 bytes. Any leader derives the next step from it, so the command keeps no state. | A command that drives the steps: an interrupted one would leave a joint configuration. The model's two entries are `joint` and `retiring`; the other two change no quorum. |
| Member ids | Eight indexes that may be reused, so a set is one byte. To the model, a reused index is a restart on an empty disk. | Ids that never repeat: every array, certificate and directory name is by index. |
| Addresses | Stay in the cluster file, which nodes and clients already reload. `replica add` refuses until every node that answers has the same nodes in its file. | In the log: other sites and clients would need a second way to learn them, and to trust them. |
| First voters | Entry 1 carries them. The store supplies them for formats 2 to 4, from `IDENTITY`. | Taking them from the cluster file for a log without a configuration: a learner that has copied a prefix of an old log would count itself as a voter. |
| Rules 13 and 14 | A replica that hears no caught-up peer waits for **every replica in its cluster file**, and empty logs count only if their lists agree. The file is thus the record outside the disks. Changes from or to one voter, and those that keep no majority, are refused. | A tombstone alone: an old disk has none. The rule only removes behaviors from the model, so it is tested but not modelled. Its price: after a power loss of the whole site, a listed node that is dead must return or leave the file. |
| A removed leader | Leads until `retiring` is committed, and then hands over. | A handover first: it could not go to the new replica, which may be the one at the site's location. |
| Even counts of clocks | The previous site time is one more input of the median. | The lower median follows one clock's backward step among two. |

Found while building, each with a test:

- **A learner can have the greatest log** after a power loss, and never campaigns, so no voter could reach that floor. The floor now omits nonvoters, unless that would change the voter sets. In the model, their replies simply have not arrived.
- **A removed replica may never learn of its removal.** It would campaign for ever, so it also believes a voter's probe reply that has a greater log without it.
- **A retained voter that is dead blocks rule 12**, and would block its own removal. A change that removes all awaited replicas may therefore start in `retiring`.

One case stays outside the guarantee: a removed replica that was cut off, keeps running and stays in the cluster file through further moves, together with old disks of the other first voters.

### The cost of rule 9

As first modelled, the rule changed the epoch at every restart. Longest gap between commits when a follower of three restarts, with 10 ms round trips, over 10 simulated seeds:

| Version | Gap |
|---|---|
| Before | Under 2 ms |
| The epoch always changes | 10.7 to 16.2 ms |
| Also: an acknowledgement needs no new token in a quorum of only its sender and the leader, as in the model | Under 2 ms in 9 seeds, and 12.3 ms in one |
| Also: an append with an overtaken epoch is accepted. Dropping it had cost a retransmission. | Under 2 ms |
| Also: the probe's promise | Under 2 ms, and no epoch changes among three voters |

The promise gained nothing more there. It was added so that an unchanged shard sends exactly the messages that it sent before: it keeps its votes and log copies through a peer's restart, and its seeded
tests remain evidence. Without it, three of 1,851 engine tests failed; with other seeds, the same three also fail on the old code, in 6, 8 and 17 of 40.
Two simpler conditions for keeping the epoch were refuted on paper: "the own log has only the first configuration", and "every retained voter has stored `learning`". In both, a new voter wins a term with a vote that its sender has forgotten.

### What the simulator found

The shard-level random test (`RandomFaultTest`, with 2 to 5 voters, reversed changes, and old disks of present and removed members) never found a safety violation.
`firmdb-sim --variant membership` then found three bugs above the log, within its first 1,000 seeds:

| Bug | Fix |
|---|---|
| A duplicate of "add 5, remove 1", 370 ms late, removed replica 1 after a later change had added it again. That a repeated request changes nothing had looked like enough. | A leader ignores a request id that it has already handled for that client. |
| A learner with a short log reported no backlog before it had applied anything. It was promoted and elected within 2 ms, and expired the site's readings as after a restart. | A learner is lagging until it has applied an entry of its leader. |
| A removed replica heard no leader, stored the next term in advance, and deposed the leader when it was added again. | Only a voter reserves a term. |

It also reported `P3.real_time_order` in 14 of 400 seeds. A new leader's timestamps may be 100 ms ahead, which the check allows after a logged handover, and a removed leader's handover was not logged.

### Measurements

| Subject | Result |
|---|---|
| `RandomFaultTest` with changes, 6,000 new seeds | 42,186 changes during faults, no violation |
| `firmdb-sim --variant membership`, seeds 1 to 3,000 | 20,199 changes, no violation |
| Failover of an unchanged shard after its leader's death, simulated | Median 10.9 ms, worst 11.2 ms; documented before as 11.0 and 11.3 ms |
| Longest gap between commits from 3 to 5 voters and back, simulated with an entry every millisecond | At most 2 ms |
| Shortest timeout that commits at another site, in the engine tests' cluster | 29 ms with three voters, 37 ms with five |
| `change_replicas.py resize` and `move` on `storm.toml`, 36 processes on a quiet machine, 898487e4, one run each | Both pass: 100% of the top class on time, no violation |
| Duration of the commands at a tenth of that storm, on a loaded machine | `add` of two 3.5 s and `move` 3.2 s, of which 2 s are the wait for clients to connect; `remove` 0.2 s |

Not measured: a change of a shard with millions of rows, and one across a narrow link.

## Abstractions

| Subject | In the model | Consequence |
|---|---|---|
| Logs | A bit set of entries, numbered by term. Comparing two sets compares their last positions. | Appends store one entry at a time. The search for the matching entry is one step. |
| Appends | Any replica may receive any term's log at any later time. | Covers loss, duplication and delay across restarts without message queues. |
| Votes, acknowledgements, probes | The request and the reply are one step. The requester keeps the set of senders, also when they restart. | A leader collects acknowledgements for one entry at a time. Confirmation rounds are left out. |
| Epochs and tokens | A peer that answers a restarted replica cannot join a set that has that replica's earlier reply. | Allows more than the code, which also discards replies at other epoch changes. |
| Disks | Only a leader has unsynced entries. An old disk ends at any entry that the replica ever stored, with the lowest possible term. | A follower's reply never shows an entry that is not durable. |
| Floor | The first sufficient set of replies gives it. | Lowering it later is left out. |
| Completion of a change | One step that sees all retained voters. Only in searches with one change. | The code must collect it from acknowledgements. |
| Start | Replica A leads term 1, and all replicas are caught up. | The first start is left out. |

Also left out: time, pre-votes, the early vote (`election.pml` has it), checkpoints, file status, branches, replaced processes that keep running, and progress.
One progress hazard is visible in rule 7: a replica that restarts while a joint entry is the greatest needs answers from the new voters, even if that entry will be truncated.

Two devices keep the searches small. The invariant "no log without a committed entry could win an election in a new term" saves a term.
Sorting interchangeable replicas after each step reduced five replicas (2 terms, 1 restart) from 1,160,259 states to 15,313, and three (3 terms, 2 restarts) from 397,575 to 70,245.
`spin -DKEEPS_ORDER` turns it off, and `spin -t` with the same definitions then prints a counterexample's steps.

## Searches

All are exhaustive and find no error. "Proposals" are in addition to each term's first entry and the configuration entries. A is the first leader.
The rows "Run once" predate the promise of rule 9.

| Search | Voters | Terms | Proposals | Restarts | States |
|---|---|---|---|---|---|
| `three_replicas` (CI) | 3 | 3 | 0 | 3 | 423,338 |
| `five_replicas` (CI) | 5 | 1 | 1 | 2 | 141,023 |
| `replace_voter` (CI) | AB to BC | 2 | 0 | 2 | 172,206 |
| `three_replicas_with_proposal` | 3 | 3 | 1 | 2 | 1,416,181 |
| `five_replicas_with_election` | 5 | 2 | 0 | 2 | 1,474,788 |
| `four_replicas` | 4 | 1 | 1 | 3 | 567,963 |
| `move_follower` | ABC to ABD | 1 | 0 | 2 | 745,280 |
| `move_leader` | ABC to BCD | 1 | 1 | 2 | 6,826,167 |
| `move_with_election` | ABC to BCD | 2 | 0 | 1 | 1,454,205 |
| `two_changes` | AB, then two changes among C and ABC | 2 | 0 | 2 | 3,143,440 |
| `three_to_five` | ABC to ABCDE | 1 | 0 | 2 | 6,896,519 |
| `five_to_three` | ABCDE to ABC | 1 | 0 | 2 | 4,844,863 |
| `three_to_two` | ABC to BC | 2 | 0 | 3 | 1,764,035 |
| `one_to_three` | A to ABC, where A is never damaged | 2 | 0 | 3 | 1,936,030 |
| Run once | 3 | 3 | 0 | 5 | 2,697,655 |
| Run once | AB to BC | 2 | 0 | 4 | 4,831,163 |
| Run once | ABC to BCD | 1 | 0 | 3 | 12,483,150 |
| Run once | AB to BC | 3 | 0 | 3 | 15,010,855 |
| Run once | 3 | 2 | 1 | 4 | 1,449,824 |
| Run once | 5 | 1 | 1 | 3 | 17,518,826 |

ABC to BCD with two terms and two restarts did not finish: it was stopped after 57 million states without an error. So no search with four or five
replicas has a change, an election and two restarts together. The case `retired_set_damaged` shows that `move_follower`, and in one run `three_to_five`,
exceed the old set's bound after rule 12 has ended it.

The 29 checks in CI take 54 s of CPU time on a loaded machine, much of it compilation. The others take about 6 minutes of CPU time.

## Wrong guesses

- Two restarts seemed enough for three replicas, since only one may be damaged at a time. The lost commit needs a third, and one of the three is on an intact disk.
- Three mutations never failed, and were removed. Ignoring the replica's own log in rule 6, as the proposal's wording does, was safe with up to two restarts and four replicas.
  So was a leader's keeping the acknowledgement of a peer whose probe it has answered, probably because its own reply raises that peer's floor. The rule stays, and the model has it.
  A mutation that kept a truncated configuration was too weak, because the next entry replaced it. So rule 1 has only the cases `joint_entry_truncated` and `floor_from_truncated_configuration`.
- `floor_only_from_new` passed for AB to BC and for ABC to BCD in one term. It needs a truncated joint entry and a new set that misses a majority of the old one.
- `-O1` halves the compilation of a verifier, but ran `commit.pml` 55% slower, so `run.sh` keeps `-O2`.
