/* Two sites with one integer row each. `t` is a transaction and its id, and `s` is a site. */

#define SITES 2
#define MAX_INITIAL_VALUE 2
#define RESET_VALUE 1

mtype:status = { running, validating, committed, guard_failed, aborted };
mtype:intent = { undecided, decided, applied };

/* One transaction's state at one site. */
typedef Part {
  mtype:intent state;       /* 0 without an intent */
  byte timestamp;           /* the proposal, and then the commit timestamp */
  byte validated_timestamp; /* only in the leader's memory; 0 if unknown */
  byte lock_timestamp;      /* only in the leader's memory; 0 without a timestamp lock */
  bool is_promised;
  bool is_waiting;          /* until the site's intents next change */
  bool has_read;
  bool has_validated;
  byte read_version;
  short read_value;
  short written_value;
  short share_low;
  short share_high
}

typedef Transaction {
  mtype kind;
  mtype:status outcome = running;
  byte timestamp;
  byte snapshot;
  byte granted_timestamp;   /* of its timestamp lock, as home knows it */
  bool has_raised_snapshot; /* used only by a case */
  bool is_preempted;
  Part part[SITES]
}

Transaction transaction[TRANSACTIONS];
short initial_value[SITES];
short row[SITES];
byte site_clock[SITES];
byte served_sites; /* those that have received the block */
byte block_proposal[SITES]; /* used only by a mutation */
byte raise_count;
byte tick_count;
byte failover_count;
hidden int other;
hidden int has_revoked;

#define PART(t, s) transaction[t].part[s]
#define IS(t, name) (transaction[t].kind == name)
#define IS_ACTIVE(t) (transaction[t].outcome == running || transaction[t].outcome == validating)

/* transfer:   row0 -= 1, row1 -= 1 if row0 + row1 >= 2    deposit:  row0 += 1, row1 += 1
 * withdrawal: row0 -= 1 if row0 >= 1                      reset:    row0 = row1 = RESET_VALUE
 * copy_up:    row1 = row0 + 1, by an exact read           copy_down: row0 = row1 + 1, likewise
 * locked_up, locked_down: the same two, which commit at their snapshot under a timestamp lock
 * audit:      reads both rows at one snapshot
 * Each site's share of a guard is row - 1 >= 0. */
#define GUARDS(t, s) (IS(t, transfer) || (IS(t, withdrawal) && s == 0))
#define IS_LOCKING(t) (IS(t, locked_up) || IS(t, locked_down))
#define READS(t, s) \
  (IS(t, audit) || (s == 0 -> IS(t, copy_up) || IS(t, locked_up) \
                            : IS(t, copy_down) || IS(t, locked_down)))
#define WRITES(t, s) (!READS(t, s) && (!IS(t, withdrawal) || s == 0))
#define ADDEND(t) (IS(t, deposit) -> 1 : (GUARDS(t, 0) -> -1 : 0))
#define STORED_VALUE(t, s) (IS(t, reset) -> RESET_VALUE : PART(t, 1 - s).read_value + 1)
#define RESULT(t, s, value) (ADDEND(t) == 0 -> STORED_VALUE(t, s) : (value) + ADDEND(t))
#define HAS_EXECUTED(t) \
  ((!READS(t, 0) || PART(t, 0).has_read) && (!READS(t, 1) || PART(t, 1).has_read) && \
   (!IS_LOCKING(t) || (transaction[t].granted_timestamp != 0 && \
                       transaction[t].granted_timestamp <= transaction[t].snapshot)))

/* The serial order is by timestamp and then id. A snapshot follows the writers at its timestamp. */
#define POSITION(time, t) ((time) * 2 * TRANSACTIONS + (t))
#define SNAPSHOT_POSITION(t) POSITION(transaction[t].snapshot, TRANSACTIONS + t)
#define COMMIT_POSITION(t) POSITION(transaction[t].timestamp, t)
#define LOGGED_POSITION(t, s) POSITION(PART(t, s).timestamp, t)
#define APPLY_POSITION(t, s) \
  (MUTATED(ties_in_slot_order) -> EARLIEST_POSITION(t, s) - 2 * (t) : EARLIEST_POSITION(t, s))
#define EARLIEST_POSITION(t, s) \
  POSITION(MAX(PART(t, s).timestamp, PART(t, s).validated_timestamp), t)
#define IS_PENDING(t, s) (PART(t, s).state == undecided || PART(t, s).state == decided)
#define LAST_POSITION 10000
#define PENDING_TIMESTAMP 255
#define NONE TRANSACTIONS

inline wake_waiters(s) {
  for (other : 0 .. TRANSACTIONS - 1) {
    PART(other, s).is_waiting = false
  }
}
