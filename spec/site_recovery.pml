/* One slot while `firmdb site recover` replaces any of its home, its witnesses and one participant.
 * An old incarnation keeps running, a new one has an empty log, and any message may arrive at any
 * later time. commit.pml covers failovers and the ballots above 3. */

mtype = {
  /* Mutations. */
  no_fence, survey_before_all_fences, open_with_undecided_participant, open_with_undecided_home,
  open_with_undecided_writer, orphan_accepts_commit,
  force_with_two_deciders, force_ignores_logged_commit, replica_overrides_logged_abort,
  superseded_command_continues, ballot_precedes_hearing,
  backup_omits_skipped_home, backup_omits_undecided_home, backup_omits_skipped_participant,
  /* Cases. */
  half_lost_commit_reported, acknowledged_commit_discarded, replica_supplies_commit,
  old_home_commits_after_a_fence, backup_supplies_commit,
  /* Outcomes. */
  none, committed, aborted
};

#include "common.pml"

#define H 0
#define W1 1
#define W2 2
#define P1 3
#define P2 4
/* The new incarnation of a decider. */
#define NEW(role) ((role) + 5)
#define ROLE(node) ((node) % 5)
#define IS_LOST(role) HAS(lost, role)
#define IS_SURVIVOR(node) ((node) < 5 && !IS_LOST(node))
#define IS_OLD(node) ((node) < 5 && IS_LOST(node))
#define RUNS(node) ((node) < 5 || (IS_LOST(ROLE(node)) && is_open))
#define SURVIVORS (31 & ~lost)
/* A message names the incarnation that its sender knows. */
#define TO(sender, role) \
  (IS_LOST(role) && (role) < 3 && ((sender) >= 5 || HAS(fenced, sender)) -> NEW(role) : (role))
#define SEND(messages, sender, role) ADD(messages[sender], TO(sender, role))
#define ARRIVES(messages, sender, node) \
  (RUNS(node) && !(IS_OLD(sender) && ((node) >= 5 || HAS(fenced, node)) && !MUTATED(no_fence)) && \
   HAS(messages[sender], node))
#define LOST_DECIDER_COUNT (IS_LOST(H) + IS_LOST(W1) + IS_LOST(W2))
#define NEEDS_FORCE \
  (WITNESSES -> LOST_DECIDER_COUNT > 1 - MUTATED(force_with_two_deciders) : IS_LOST(H))
#define IS_UNDECIDED(node) (outcome[node] == none && ((node) == H || HAS(voters, node)))

byte lost, fenced, voters;
bool is_proposed, is_revoked, is_open;
/* Home has logged a point of a new witness. */
bool has_heard_successor;
/* At home and the participants: the logged outcome. At the first witness: the chosen value. */
mtype outcome[8] = none;
byte promised[8];
mtype accepted[8] = none;
/* The first witness had accepted commit when it started ballot 2. */
bool has_joined_commit[8];
/* By sender, the set of receivers. */
byte votes[8], proposals[8], acceptances[8], revocations[8], requests[8];
byte joins[8], commit_replies[8], commits[8], aborts[8];

/* The command: the survivors that it has read and has seen settled, and what it has read. */
byte surveyed, settled;
bool has_seen_commit, has_seen_abort, has_replica_commit, is_superseded;
/* The value that a superseded command has sent. */
mtype stale_value = none;
bool is_reported, is_discard_reported;
/* The first command's source is a backup with the second participant's write, and with a ledger
 * that has its commit. */
bool has_backup_write, has_backup_commit;

#define ANNOUNCE(node, messages) SEND(messages, node, H); SEND(messages, node, P1); SEND(messages, node, P2)

inline decide(node, value) {
  outcome[node] = value;
  WHEN(ROLE(node) < P1 && value == committed, ANNOUNCE(node, commits));
  WHEN(ROLE(node) < P1 && value == aborted, ANNOUNCE(node, aborts))
}

#define can_vote(node) (!HAS(voters, node) && outcome[node] == none)
inline vote(node) {
  ADD(voters, node);
  SEND(votes, node, H)
}

#define MAY_PROPOSE_TO(role) (TO(H, role) < 5 || has_heard_successor || MUTATED(ballot_precedes_hearing))
/* It may repeat a proposal after its fence. */
#define can_propose() \
  (outcome[H] == none && !is_revoked && \
   (is_proposed || (ARRIVES(votes, P1, H) && ARRIVES(votes, P2, H))))
inline propose() {
  is_proposed = true;
  WHEN(WITNESSES && MAY_PROPOSE_TO(W1), SEND(proposals, H, W1));
  WHEN(WITNESSES && MAY_PROPOSE_TO(W2), SEND(proposals, H, W2))
}

#define can_hear_successor() (is_open && !IS_LOST(H))
inline hear_successor() {
  has_heard_successor = true
}

#define can_accept_proposal(node) (ARRIVES(proposals, H, node) && promised[node] == 0)
inline accept_proposal(node) {
  accepted[node] = committed;
  SEND(acceptances, node, H)
}

#define can_commit(witness) \
  (outcome[H] == none && is_proposed && !is_revoked && (!WITNESSES || ARRIVES(acceptances, witness, H)))
inline commit(witness) {
  REACH(old_home_commits_after_a_fence, IS_LOST(H) && fenced != 0);
  decide(H, committed)
}

#define can_revoke() (outcome[H] == none)
inline revoke() {
  is_revoked = true;
  if
  :: is_proposed && WITNESSES -> SEND(revocations, H, W1); SEND(revocations, H, W2)
  :: else -> decide(H, aborted)
  fi
}

#define REVOCATION_BALLOT(node) (ROLE(node) == W1 -> 3 : 1)
#define can_accept_revocation(node) \
  (ARRIVES(revocations, H, node) && outcome[node] == none && promised[node] <= REVOCATION_BALLOT(node))
inline accept_revocation(node) {
  promised[node] = REVOCATION_BALLOT(node);
  accepted[node] = aborted;
  SEND(aborts, node, H);
  WHEN(ROLE(node) == W2, ANNOUNCE(node, aborts))
}

#define can_request_recovery(node) (WITNESSES && IS_UNDECIDED(node))
inline request_recovery(node) {
  SEND(requests, node, W1)
}

#define can_start_ballot(node) \
  (ARRIVES(requests, P1, node) && promised[node] <= 2 && outcome[node] == none)
inline start_ballot(node) {
  promised[node] = 2;
  has_joined_commit[node] = (accepted[node] == committed);
  SEND(joins, node, W2)
}

#define can_join_ballot(starter, node) ARRIVES(joins, starter, node)
inline join_ballot(starter, node) {
  WHEN(accepted[node] == none, accepted[node] = (has_joined_commit[starter] -> committed : aborted));
  promised[node] = 2;
  WHEN(accepted[node] == committed, SEND(commit_replies, node, W1));
  WHEN(accepted[node] == aborted, ANNOUNCE(node, aborts))
}

#define can_finish_ballot(partner, node) \
  (ARRIVES(commit_replies, partner, node) && promised[node] == 2 && outcome[node] == none)
inline finish_ballot(partner, node) {
  decide(node, committed)
}

/* Without two deciders, only the command commits a fenced home's slot. */
#define can_learn_commit(sender, node) \
  (ARRIVES(commits, sender, node) && outcome[node] == none && \
   (MUTATED(orphan_accepts_commit) || !(HAS(fenced, node) && IS_LOST(H) && NEEDS_FORCE)))
inline learn_commit(sender, node) {
  decide(node, committed)
}

#define can_learn_abort(sender, node) (ARRIVES(aborts, sender, node) && outcome[node] == none)
inline learn_abort(sender, node) {
  decide(node, aborted)
}

/* It lacks the block, and its watermark closes it. */
#define can_answer_as_new_home() RUNS(NEW(H))
inline answer_as_new_home() {
  ANNOUNCE(NEW(H), aborts)
}

/* A scan waits for the undecided intents of a saved participant. */
#define can_take_backup(skips_home, skips_participant) \
  (IS_LOST(P2) && fenced == 0 && !has_backup_write && outcome[P2] == committed && \
   (skips_participant || outcome[P1] != none))
inline take_backup(skips_home, skips_participant) {
  has_backup_write = true;
  has_backup_commit =
    (skips_home && !MUTATED(backup_omits_skipped_home)) ||
    (!skips_home && outcome[H] == none && !MUTATED(backup_omits_undecided_home)) ||
    (!skips_home && skips_participant && outcome[H] == committed &&
     !MUTATED(backup_omits_skipped_participant))
}

#define can_fence(node) (IS_SURVIVOR(node) && !HAS(fenced, node))
inline fence(node) {
  ADD(fenced, node)
}

#define MAY_SURVEY(node) \
  (IS_SURVIVOR(node) && !is_open && \
   (fenced == SURVIVORS || (MUTATED(survey_before_all_fences) && HAS(fenced, P1))))
#define SURVEYED_SET (SURVIVORS & (BIT(H) | BIT(P1) | BIT(P2)))
#define can_survey(node) (MAY_SURVEY(node) && NEEDS_FORCE && !HAS(surveyed, node))
inline survey(node) {
  ADD(surveyed, node);
  has_seen_commit = has_seen_commit || outcome[node] == committed;
  has_seen_abort = has_seen_abort || outcome[node] == aborted
}

#define FORCED_VALUE \
  ((has_seen_commit && !MUTATED(force_ignores_logged_commit)) || \
   ((has_replica_commit || has_backup_commit) && \
    (!has_seen_abort || MUTATED(replica_overrides_logged_abort))) \
   -> committed : aborted)
#define IS_SURVEYED (NEEDS_FORCE && surveyed == SURVEYED_SET)
/* A surviving home tells its participants itself. */
#define IS_FORCIBLE(node) \
  (IS_SURVIVOR(node) && IS_UNDECIDED(node) && \
   ((node) == H -> !has_heard_successor : IS_LOST(H)))
#define can_force(node) (IS_SURVEYED && IS_FORCIBLE(node))
inline force(node) {
  REACH(replica_supplies_commit, FORCED_VALUE == committed && !has_seen_commit && has_replica_commit);
  REACH(backup_supplies_commit, (node) == H && has_backup_commit && !has_seen_commit);
  is_discard_reported = is_discard_reported || FORCED_VALUE == aborted;
  decide(node, FORCED_VALUE)
}

/* A command with another source fences again, with a higher generation. */
#define can_start_other_command() (NEEDS_FORCE && !is_open && !is_superseded && fenced == SURVIVORS)
inline start_other_command() {
  is_superseded = true;
  WHEN(IS_SURVEYED && MUTATED(superseded_command_continues), stale_value = FORCED_VALUE);
  has_replica_commit = IS_LOST(H) && outcome[H] == committed;
  has_backup_write = false;
  has_backup_commit = false;
  has_seen_commit = false;
  has_seen_abort = false;
  surveyed = 0;
  settled = 0
}

#define can_force_stale_value(node) (stale_value != none && IS_FORCIBLE(node))
inline force_stale_value(node) {
  is_discard_reported = true;
  decide(node, stale_value)
}

#define IS_AWAITED(node) \
  ((node) == H -> (!MUTATED(open_with_undecided_home) && (IS_LOST(W1) || IS_LOST(W2))) || \
                  (!MUTATED(open_with_undecided_writer) && IS_LOST(P2)) \
               : !MUTATED(open_with_undecided_participant) && LOST_DECIDER_COUNT > 0)
/* The command reads the survivor's ledger after that. */
#define can_observe_settled(node) \
  (MAY_SURVEY(node) && !HAS(settled, node) && !(IS_UNDECIDED(node) && IS_AWAITED(node)))
inline observe_settled(node) {
  ADD(settled, node);
  is_reported = is_reported || outcome[node] == committed
}

#define can_open_site() (!is_open && settled == SURVEYED_SET)
inline open_site() {
  is_open = true
}

#define SURVIVOR_HAS(value) \
  (outcome[P1] == value || (!IS_LOST(H) && outcome[H] == value) || (!IS_LOST(P2) && outcome[P2] == value))
#define can_check_invariants() (true)
inline check_invariants() {
  assert(!(SURVIVOR_HAS(committed) && SURVIVOR_HAS(aborted)));
  assert(!SURVIVOR_HAS(committed) || voters == (BIT(P1) | BIT(P2)));
  /* With two deciders, an acknowledged commit stands. Otherwise its abort is reported. */
  assert(!(outcome[H] == committed && SURVIVOR_HAS(aborted)) ||
         (is_discard_reported && (!WITNESSES || LOST_DECIDER_COUNT > 1)));
  assert(!(is_open && IS_LOST(P2) && SURVIVOR_HAS(committed)) || is_reported);
  assert(!(has_backup_write && SURVIVOR_HAS(aborted)));
  REACH(half_lost_commit_reported, is_open && IS_LOST(P2) && is_reported);
  REACH(acknowledged_commit_discarded, outcome[H] == committed && SURVIVOR_HAS(aborted))
}

#define WITNESS_STEPS(first, second) \
  STEP(accept_proposal, first) STEP(accept_proposal, second) \
  STEP(commit, first) STEP(commit, second) \
  STEP(accept_revocation, first) STEP(accept_revocation, second) \
  STEP(start_ballot, first) \
  STEP(join_ballot, first, W2) STEP(join_ballot, first, NEW(W2)) \
  STEP(finish_ballot, W2, first) STEP(finish_ballot, NEW(W2), first)
#define LEARNER_STEPS(node) \
  STEP(learn_commit, H, node) STEP(learn_commit, W1, node) STEP(learn_commit, NEW(W1), node) \
  STEP(learn_abort, H, node) STEP(learn_abort, W1, node) STEP(learn_abort, W2, node) \
  STEP(learn_abort, NEW(H), node) STEP(learn_abort, NEW(W1), node) STEP(learn_abort, NEW(W2), node) \
  STEP(fence, node) STEP(survey, node) STEP(force, node) STEP(force_stale_value, node) \
  STEP(observe_settled, node)

active proctype cluster() {
  atomic {
    select(lost : 1 .. 23);
    WHEN(IS_LOST(P1) || (!WITNESSES && (IS_LOST(W1) || IS_LOST(W2))), lost = BIT(H))
  }
  do
  STEP(vote, P1) STEP(vote, P2) STEP(propose) STEP(revoke) STEP(request_recovery, P1)
  WITNESS_STEPS(W1, W2) WITNESS_STEPS(NEW(W1), NEW(W2))
  LEARNER_STEPS(H) LEARNER_STEPS(P1) LEARNER_STEPS(P2)
  STEP(take_backup, false, false) STEP(take_backup, false, true)
  STEP(take_backup, true, false) STEP(take_backup, true, true)
  STEP(fence, W1) STEP(fence, W2)
  STEP(hear_successor) STEP(answer_as_new_home) STEP(start_other_command) STEP(open_site) STEP(check_invariants)
  od
}
