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
