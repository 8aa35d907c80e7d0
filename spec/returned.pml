/* The values of one committed slot, from two participants to home. Each site's state is its log,
 * except what home's leader has in memory. Every message may be lost or repeated. */

mtype = {
  /* Mutations. */
  acknowledge_before_apply, drop_values_when_sent, repeated_values_count, second_stream_record,
  /* Cases. */
  values_follow_overdue, result_record_lost
};

#include "common.pml"

/* Participants. */
bool is_applied[2];
bool has_values[2];
/* Messages to home, with and without the values. */
bool is_returned_sent[2];
bool is_resolved_sent[2];
/* Home's leader. Its records are applied in the order of these variables. */
bool is_acknowledged[2];
bool is_collected[2];
byte missing_count = 2;
bool is_result_appended;
bool is_forget_appended;
/* Home's log. */
bool is_overdue;
bool has_result;
bool is_forgotten;
byte stream_record_count;

#define can_apply_write(site) (!is_applied[site])
inline apply_write(site) {
  is_applied[site] = true;
  has_values[site] = true
}

/* After the write, and for each copy of the commit. */
#define can_acknowledge(site) (is_applied[site] || MUTATED(acknowledge_before_apply))
inline acknowledge(site) {
  WHEN(has_values[site], is_returned_sent[site] = true);
  WHEN(!has_values[site], is_resolved_sent[site] = true);
  WHEN(MUTATED(drop_values_when_sent), has_values[site] = false)
}

#define can_close_block(site) (is_forgotten)
inline close_block(site) {
  has_values[site] = false
}

#define can_receive_returned(site) (is_returned_sent[site])
inline receive_returned(site) {
  if
  :: !has_result && missing_count > 0 && (!is_collected[site] || MUTATED(repeated_values_count)) ->
    is_collected[site] = true;
    missing_count--;
    is_result_appended = missing_count == 0;
    assert(!is_result_appended || (is_collected[0] && is_collected[1]))
  :: else
  fi;
  is_acknowledged[site] = true
}

#define can_receive_resolved(site) (is_resolved_sent[site])
inline receive_resolved(site) {
  is_acknowledged[site] = true
}

#define can_append_forget() (is_acknowledged[0] && is_acknowledged[1])
inline append_forget() {
  is_forget_appended = true
}

#define can_apply_overdue() (!is_overdue && !has_result)
inline apply_overdue() {
  is_overdue = true;
  stream_record_count++
}

#define can_apply_result() (is_result_appended && !has_result)
inline apply_result() {
  REACH(values_follow_overdue, is_overdue);
  has_result = true;
  WHEN(!is_overdue || MUTATED(second_stream_record), stream_record_count++)
}

#define can_apply_forget() (is_forget_appended && (has_result || !is_result_appended))
inline apply_forget() {
  is_forgotten = true
}

#define can_replace_leader() (true)
inline replace_leader() {
  REACH(result_record_lost, is_result_appended && !has_result);
  is_acknowledged[0] = false;
  is_acknowledged[1] = false;
  is_collected[0] = false;
  is_collected[1] = false;
  missing_count = 2;
  is_result_appended = false;
  is_forget_appended = false
}

#define can_check_invariants() (true)
inline check_invariants() {
  assert(stream_record_count == (is_overdue || has_result));
  assert(!is_forgotten || has_result);
  /* Home can still get every value that it has not logged. */
  assert(has_result || ((has_values[0] || !is_applied[0]) && (has_values[1] || !is_applied[1])))
}

active proctype cluster() {
  do
  STEP(apply_write, 0)
  STEP(apply_write, 1)
  STEP(acknowledge, 0)
  STEP(acknowledge, 1)
  STEP(close_block, 0)
  STEP(close_block, 1)
  STEP(receive_returned, 0)
  STEP(receive_returned, 1)
  STEP(receive_resolved, 0)
  STEP(receive_resolved, 1)
  STEP(append_forget)
  STEP(apply_overdue)
  STEP(apply_result)
  STEP(apply_forget)
  STEP(replace_leader)
  STEP(check_invariants)
  od
}
