/* Intents, guards, promises, validation and timestamp locks. checks.txt sets the kinds of the three
 * transactions (KIND0 to KIND2), and how often a clock may jump (TICKS) or a leader change
 * (FAILOVERS). It may set the transactions that share a block (BLOCK, as a mask), and how often
 * home may raise a commit timestamp (RAISES). */

#ifndef BLOCK
#define BLOCK 0
#endif
#ifndef RAISES
#define RAISES 0
#endif

#define TRANSACTIONS 3

mtype = {
  transfer, withdrawal, deposit, reset, copy_up, copy_down, locked_up, locked_down, audit,
  /* Mutations. */
  no_escrow, ignore_undecided_intents, share_fails_whole_guard, smallest_proposal,
  apply_on_arrival, read_past_intents, reads_not_validated, read_keeps_clock,
  validation_keeps_clock, commit_keeps_clock, failover_loses_clock, timestamp_not_recorded,
  slots_vote_at_once, ties_in_slot_order, waiting_slot_keeps_proposal, failure_at_proposal,
  raise_after_validation, grant_ignores_intents, grant_ignores_clock, late_grant_keeps_reads,
  read_ignores_lock, validation_ignores_lock, vote_ignores_lock, guard_precedes_lock,
  revoked_lock_counts, proposal_ignores_lock_timestamp, read_ignores_tie, lock_holder_only_waits,
  /* Cases. */
  transfers_in_opposite_order, commit_by_promises, promise_delays_intent,
  commit_with_negative_share, validation_fails_guard, commit_after_exact_read, slots_commit_in_tie,
  commit_above_proposals, proposal_below_clock, commit_after_late_grant, commit_after_lost_lock
};

#include "common.pml"
#include "intents/state.pml"
#include "intents/home.pml"
#include "intents/locks.pml"
#include "intents/site.pml"
#include "intents/votes.pml"

#define SERIAL_POSITION(t) (IS(t, audit) -> SNAPSHOT_POSITION(t) : COMMIT_POSITION(t))

hidden int serial_row[SITES];
hidden int site;
hidden int margin;

inline replay_transaction(t) {
  margin = 0;
  for (site : 0 .. SITES - 1) {
    WHEN(GUARDS(t, site), margin = margin + serial_row[site] - 1);
    WHEN(transaction[t].outcome == committed,
      assert(!READS(t, site) || PART(t, site).read_value == serial_row[site]);
      WHEN(WRITES(t, site),
        serial_row[site] = RESULT(t, site, serial_row[site]);
        assert(PART(t, site).state == applied && PART(t, site).written_value == serial_row[site])))
  }
  assert((margin >= 0) == (transaction[t].outcome == committed))
}

/* P3: executing the commits one at a time in the serial order gives the same reads, guard results,
 * versions and final rows. */
inline check_serial_order() {
  serial_row[0] = initial_value[0];
  serial_row[1] = initial_value[1];
  cursor = -1;
  do
  :: found = NONE;
    for (other : 0 .. TRANSACTIONS - 1) {
      /* No step but a timeout is enabled, so an active transaction is deadlocked. */
      assert(!IS_ACTIVE(other));
      WHEN(transaction[other].outcome != aborted && SERIAL_POSITION(other) > cursor &&
           (found == NONE || SERIAL_POSITION(other) < SERIAL_POSITION(found % NONE)),
        found = other)
    }
    if
    :: found != NONE -> replay_transaction(found); cursor = SERIAL_POSITION(found)
    :: else -> break
    fi
  od;
  assert(row[0] == serial_row[0] && row[1] == serial_row[1])
}

#define PART_STEPS(t, s) \
  STEP(take_snapshot, t, s) STEP(serve_read, t, s) STEP(serve_prepare, t, s) \
  STEP(serve_validation, t, s) STEP(resolve_intent, t, s) STEP(serve_lock, t, s) \
  STEP(release_lock, t, s)

#define TRANSACTION_STEPS(t) \
  PART_STEPS(t, 0) PART_STEPS(t, 1) STEP(collect_votes, t, 0) STEP(collect_votes, t, 1) \
  STEP(collect_votes, t, 2) STEP(commit_validated, t) STEP(fail_guard, t) STEP(abort_preempted, t) \
  STEP(raise_snapshot, t)

bool is_finished;

/* Progress must not depend on these steps, so they are in a process of their own. */
proctype environment() provided (!is_finished) {
end_of_faults:
  do
  STEP(abort_on_timeout, 0) STEP(abort_on_timeout, 1) STEP(abort_on_timeout, 2)
  STEP(advance_clock, 0) STEP(advance_clock, 1) STEP(fail_over, 0) STEP(fail_over, 1)
  od
}

inline choose_initial_value(s) {
  do
  :: row[s] < MAX_INITIAL_VALUE -> row[s]++
  :: break
  od;
  initial_value[s] = row[s]
}

active proctype system() {
  atomic {
    transaction[0].kind = KIND0;
    transaction[1].kind = KIND1;
    transaction[2].kind = KIND2;
    choose_initial_value(0);
    choose_initial_value(1);
    run environment()
  }
  do
  TRANSACTION_STEPS(0) TRANSACTION_STEPS(1) TRANSACTION_STEPS(2)
#if BLOCK != 0
  STEP(serve_block, 0, false) STEP(serve_block, 0, true)
  STEP(serve_block, 1, false) STEP(serve_block, 1, true)
#endif
  :: atomic { else -> d_step { check_serial_order(); is_finished = true }; break }
  od
}
