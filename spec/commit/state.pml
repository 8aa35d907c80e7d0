/* The state of one transaction. `a` is an attempt, `t` a term, `p` a participant, `w` a witness. */

#define HOME 0
#define W1 1
#define W2 2

#define ABORT 0
#define COMMIT 1

/* An acceptance is one number that ascends with its ballot; 0 is none. */
#define ACCEPTANCE(ballot, value) (2 * (ballot) + (value) + 1)
#define VALUE_OF(acceptance) (((acceptance) - 1) % 2)
/* The progress check may use two more ballots than the largest MAX_BALLOT. */
#define BALLOT_SLOTS 8

mtype:phase = { idle, voting, proposed, committing, inherited, promising, revoking, answered };
mtype:record = { attempt_record, commit_record, revoke_record, forget_record, parent_record,
                 child_abort_record, abort_record, horizon_record };

typedef Decider {
  byte promised;
  byte accepted;
  bool is_chosen
}

/* Sets only grow and a step may receive any member at any time, which covers loss, duplication
 * and reordering. */
typedef Messages {
  bool prepare;
  bool recover;
  bool forgotten;        /* a watermark that closes the block, or the same answer to an inquiry */
  byte votes;            /* participants */
  byte acknowledgements; /* participants */
  byte proposals;        /* ballots 0, 1 and 3 */
  byte home_decisions;   /* values */
  byte witness_decisions;
  int reports[3];        /* acceptances, by witness */
  byte join_partners[BALLOT_SLOTS];
  byte join_acceptance[BALLOT_SLOTS]
}

typedef Attempt {
  byte term;
  Decider decider[3];
  byte intents;    /* participants */
  byte tombstones; /* participants */
  /* The sites whose logged watermark closes the block. */
  byte closed_participants;
  byte closed_witnesses;
  bool is_dropped;
  Messages sent;
  byte outcomes    /* history variable: the values that any site has acted on */
}

/* The memory of one of home's leaders. A deposed leader keeps running, but its log is frozen. */
typedef Leader {
  mtype:phase state; /* 0 until it has applied an entry of its term */
  bool has_request;
  bool has_run_parent;
  bool has_parent_commit; /* applied, or appended without witnesses; only with STARTS_EARLY */
  bool has_sent_abort;
  bool has_outcome;  /* the applied tombstone of a committed transaction */
  bool is_admitted;  /* used only with FENCES */
  bool is_fenced;    /* the horizon of its last appended entry has passed the deadline */
  byte own_attempt;
  byte recorded_attempts;
  byte started_attempts /* by this leader, until it applies their forget records */
}

Attempt attempt[ATTEMPTS];
byte attempt_count;
Leader leader[TERMS];
byte current_term;

/* Home's records that are appended but not durable, and the state that the durable ones built. */
chan log_tail = [10] of { mtype:record, byte };
byte parent_outcomes;
bool is_horizon_logged;

byte client_term;
/* History variables. */
byte committed_attempts;
byte applied_participants;
bool is_reported_aborted;

#define ALL_PARTICIPANTS (BIT(PARTICIPANTS) - 1)
#define CURRENT leader[current_term]
#define IS_READY (CURRENT.state != 0)
#define IS_RECORDED(a) HAS(CURRENT.recorded_attempts, a)
#define IS_CLOSED_AT(a, w) HAS(attempt[a].closed_witnesses, w)
#define IS_UNDECIDED(a) (IS_RECORDED(a) && !attempt[a].decider[HOME].is_chosen)
#define IS_REVOKING(a) \
  (CURRENT.state == revoking && CURRENT.own_attempt == a && attempt[a].decider[HOME].promised != 0)

inline clear_decider(a, site) {
  attempt[a].decider[site].promised = 0;
  attempt[a].decider[site].accepted = 0;
  attempt[a].decider[site].is_chosen = false
}

/* The safety properties, checked whenever a site acts on a decision. */
inline check_outcome(a, value) {
  ADD(attempt[a].outcomes, value);
  /* P1: all sites agree. */
  assert(attempt[a].outcomes == BIT(value));
  WHEN(value == COMMIT,
    /* P1: every participant has the writes. */
    assert((attempt[a].intents | applied_participants) == ALL_PARTICIPANTS);
    /* P1: nothing that was answered with abort commits. */
    assert(!is_reported_aborted);
    /* P4: at most one attempt commits, and only after its parent. */
    ADD(committed_attempts, a);
    assert(committed_attempts == BIT(a));
    assert(!IS_CHILD || parent_outcomes == BIT(COMMIT)))
}

inline report_abort() {
  assert(committed_attempts == 0);
  is_reported_aborted = true
}
