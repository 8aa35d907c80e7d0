/* A scan that depends on the existence of one row and on one of its columns, beside three writers
 * of any kind. intents.pml models how votes choose the timestamps. */

mtype = {
  set_zero, set_one, set_other, put_zero, delete_row,
  /* Mutations. */
  used_update_ignored, put_ignored, delete_ignored, ignored_intent_hides_commit,
  compare_at_equal_timestamp, compare_freed_version, earlier_row_lacks_intents,
  /* Cases. */
  valid_past_undecided_update, valid_after_applied_update, valid_after_restored_value
};

#include "common.pml"

#define WRITERS 3
#define ABSENT 2
#define NONE WRITERS

mtype:stage = { undecided, learned, applied, aborted };

typedef Writer {
  mtype kind;
  mtype:stage stage; /* 0 before its vote */
  byte proposal;
  byte commit_timestamp /* 0 until the commit is chosen */
}

Writer writer[WRITERS];
byte initial_value;
byte site_clock;
byte oldest_readable;
byte failover_count;
/* The scan. A timestamp is 0 until it is chosen. */
byte read_at;
byte validated_at;
byte read_value;
bool has_read;
bool is_valid;
bool has_ended;

/* The scan's id is between those of writers 1 and 2. A snapshot follows all writers. */
#define POSITION(time, w) ((time) * 8 + 2 * (w))
#define SCAN_POSITION (validated_at * 8 + 3)
#define SNAPSHOT_POSITION(time) ((time) * 8 + 7)
#define IS_PENDING(w) (writer[w].stage == undecided || writer[w].stage == learned)
#define SITE_TIMESTAMP(w) \
  (writer[w].stage == undecided -> writer[w].proposal : writer[w].commit_timestamp)
#define SITE_POSITION(w) POSITION(SITE_TIMESTAMP(w), w)
#define IS_IGNORED(w) \
  (writer[w].kind == set_other || \
   (MUTATED(used_update_ignored) && writer[w].kind == set_one) || \
   (MUTATED(put_ignored) && writer[w].kind == put_zero) || \
   (MUTATED(delete_ignored) && writer[w].kind == delete_row))

hidden int other;
hidden int found;
hidden int cursor;
hidden int value;
hidden int version;
hidden int is_blocked;
hidden int is_hidden;
hidden int earliest_time;
hidden int current_value;
hidden int current_version;

inline apply_to_value(w) {
  if
  :: writer[w].kind == delete_row -> value = ABSENT
  :: writer[w].kind == put_zero -> value = 0
  :: writer[w].kind == set_zero && value != ABSENT -> value = 0
  :: writer[w].kind == set_one && value != ABSENT -> value = 1
  :: else
  fi
}

/* Sets `found` to the first writer after `cursor` in the site's order, or NONE. */
inline find_next_writer() {
  found = NONE;
  for (other : 0 .. WRITERS - 1) {
    WHEN((IS_PENDING(other) || writer[other].stage == applied) && SITE_POSITION(other) > cursor &&
         (found == NONE || SITE_POSITION(other) < SITE_POSITION(found % NONE)),
      found = other)
  }
}

/* Sets value, version and is_blocked. A version has a timestamp, but no transaction id. */
inline read_row(time, position, uses_intents) {
  value = initial_value; version = 0; cursor = 0; is_blocked = false; is_hidden = false;
  do
  :: find_next_writer();
    if
    :: found == NONE || SITE_TIMESTAMP(found % NONE) > time -> break
    :: else -> cursor = SITE_POSITION(found)
    fi;
    if
    :: writer[found].stage == applied -> apply_to_value(found); version = SITE_TIMESTAMP(found)
    :: IS_PENDING(found) && cursor < position && uses_intents ->
      if
      :: IS_IGNORED(found) ->
        WHEN(MUTATED(ignored_intent_hides_commit) && writer[found].stage == undecided,
          is_hidden = true)
      :: !IS_IGNORED(found) && writer[found].stage == undecided -> is_blocked = true
      :: !IS_IGNORED(found) && writer[found].stage == learned && !is_hidden ->
        apply_to_value(found); version = SITE_TIMESTAMP(found)
      :: else
      fi
    :: else
    fi
  od
}

#define can_vote(w, chosen_kind) (writer[w].stage == 0 && site_clock < MAX_TIMESTAMP)
inline vote(w, chosen_kind) {
  site_clock++;
  writer[w].kind = chosen_kind;
  writer[w].stage = undecided;
  writer[w].proposal = site_clock
}

/* Another site may have proposed `increment` more. */
#define can_choose_commit(w, increment) \
  (writer[w].stage == undecided && writer[w].commit_timestamp == 0 && \
   writer[w].proposal + increment <= MAX_TIMESTAMP)
inline choose_commit(w, increment) {
  writer[w].commit_timestamp = writer[w].proposal + increment;
  writer[w].stage = learned;
  site_clock = MAX(site_clock, writer[w].commit_timestamp)
}

#define can_learn_commit(w) (writer[w].stage == undecided && writer[w].commit_timestamp != 0)
inline learn_commit(w) {
  writer[w].stage = learned
}

#define can_abort_writer(w) (writer[w].stage == undecided && writer[w].commit_timestamp == 0)
inline abort_writer(w) {
  writer[w].stage = aborted;
  writer[w].kind = 0;
  writer[w].proposal = 0
}

#define MAY_PRECEDE(first, w) (IS_PENDING(first) && SITE_POSITION(first) < SITE_POSITION(w))
#define can_apply_write(w) \
  (writer[w].stage == learned && !MAY_PRECEDE(0, w) && !MAY_PRECEDE(1, w) && !MAY_PRECEDE(2, w))
inline apply_write(w) {
  writer[w].stage = applied;
  writer[w].proposal = 0
}

/* A new leader lacks the outcomes that were not logged. */
#define can_fail_over() (failover_count < FAILOVERS)
inline fail_over() {
  failover_count++;
  for (other : 0 .. WRITERS - 1) {
    WHEN(writer[other].stage == learned, writer[other].stage = undecided)
  }
}

/* Only the versions that a validation could need matter. */
#define can_free_versions() (validated_at != 0 && !has_ended && oldest_readable < validated_at)
inline free_versions() {
  oldest_readable++
}

#define can_take_snapshot() (read_at == 0 && site_clock < MAX_TIMESTAMP)
inline take_snapshot() {
  read_at = MAX(site_clock, 1);
  site_clock = read_at
}

#define can_serve_read() (read_at != 0 && !has_read)
inline serve_read() {
  read_row(read_at, SNAPSHOT_POSITION(read_at), true);
  WHEN(!is_blocked, has_read = true; read_value = value)
}

#define can_announce_timestamp(time) \
  (has_read && validated_at == 0 && time > read_at && time <= MAX_TIMESTAMP)
inline announce_timestamp(time) {
  validated_at = time;
  site_clock = MAX(site_clock, time)
}

#define IS_EARLIER_UPDATE(w, expected_stage) \
  (writer[w].kind == set_other && writer[w].stage == expected_stage && \
   SITE_TIMESTAMP(w) > read_at && SITE_TIMESTAMP(w) < validated_at)

#define can_serve_validation() (validated_at != 0 && !has_ended)
inline serve_validation() {
  read_row(validated_at, SCAN_POSITION, true);
  current_value = value;
  current_version = version;
  WHEN(!is_blocked,
    has_ended = true;
    is_valid = current_version <= read_at;
    WHEN(!is_valid && (current_version < validated_at || MUTATED(compare_at_equal_timestamp)) &&
         (read_at >= oldest_readable || MUTATED(compare_freed_version)),
      earliest_time = MAX(read_at, oldest_readable);
      read_row(earliest_time, SNAPSHOT_POSITION(read_at),
               !MUTATED(earlier_row_lacks_intents));
      is_valid = value == current_value);
    oldest_readable = 0);
  REACH(valid_past_undecided_update, is_valid && IS_EARLIER_UPDATE(0, undecided));
  REACH(valid_after_applied_update, is_valid && IS_EARLIER_UPDATE(0, applied));
  REACH(valid_after_restored_value,
        is_valid && writer[0].kind == delete_row && writer[0].commit_timestamp > read_at &&
        writer[0].commit_timestamp < validated_at && read_value != ABSENT)
}

/* Sets `value` to the row just before `position`, in the serial order of the chosen commits. */
inline replay_commits(position) {
  value = initial_value;
  for (cursor : 1 .. MAX_TIMESTAMP) {
    for (other : 0 .. WRITERS - 1) {
      WHEN(writer[other].commit_timestamp == cursor && POSITION(cursor, other) < position,
        apply_to_value(other))
    }
  }
}

/* P3, whichever of the undecided writers commit. */
#define can_check_invariants() (has_read)
inline check_invariants() {
  replay_commits(SNAPSHOT_POSITION(read_at));
  assert(value == read_value);
  replay_commits(SCAN_POSITION);
  assert(!is_valid || value == read_value)
}

#define WRITER_STEPS(w) \
  STEP(vote, w, set_zero) STEP(vote, w, set_one) STEP(vote, w, set_other) STEP(vote, w, put_zero) \
  STEP(vote, w, delete_row) STEP(choose_commit, w, 0) STEP(choose_commit, w, 1) \
  STEP(learn_commit, w) STEP(abort_writer, w) STEP(apply_write, w)

active proctype site() {
  if
  :: initial_value = 0
  :: initial_value = ABSENT
  fi;
end_of_steps:
  do
  WRITER_STEPS(0) WRITER_STEPS(1) WRITER_STEPS(2)
  STEP(fail_over) STEP(free_versions) STEP(take_snapshot) STEP(serve_read)
  STEP(announce_timestamp, 2) STEP(announce_timestamp, 3) STEP(announce_timestamp, 4)
  STEP(serve_validation) STEP(check_invariants)
  od
}
