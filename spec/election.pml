/* Elections among three replicas, in which a pre-vote request can be answered with the vote of the
 * next term. Replica 0 leads term 0 and has one entry. Any message may be lost, repeated or delayed
 * for good, any timeout may fire at any time, and one replica restarts on an empty disk. */

mtype = {
  /* Mutations. */
  early_vote_ignores_log, early_vote_is_not_recorded, candidate_ignores_own_vote,
  candidate_ignores_restart, recovery_keeps_vote,
  /* Cases. */
  early_vote_elects, early_votes_cross, early_vote_follows_restart
};

#include "common.pml"

#define NOBODY 3
#define NEXT(replica) (((replica) + 1) % 3)
#define PREVIOUS(replica) (((replica) + 2) % 3)
/* A message's index in a set. `token` is the number of restarts that the requester knew of. */
#define REQUEST(term, token, entry_count) (4 * (term) + 2 * (token) + (entry_count))
#define GRANT(term, token) (2 * (term) + (token))

typedef Replica {
  byte term;
  byte voted_for = NOBODY;
  bool is_candidate;
  bit entry_count;
  bit token;
  /* The peers that have not answered since its restart. It takes no other step until they have. */
  byte unprobed_peers;
  /* The messages that it has sent; the grants by receiver. */
  short pre_vote_requests;
  short vote_requests;
  byte grants[3]
};

Replica replicas[3];
byte leaders[TERMS + 1] = NOBODY;
bool is_committed;
bool has_restarted;

#define IS_READY(own) (replicas[own].unprobed_peers == 0)

inline enter_term(own, new_term) {
  WHEN(new_term > replicas[own].term,
       replicas[own].term = new_term;
       replicas[own].voted_for = NOBODY;
       replicas[own].is_candidate = false)
}

#define can_replicate_entry(own) \
  (IS_READY(0) && IS_READY(own) && replicas[0].is_candidate && replicas[0].term == 0 && \
   replicas[own].term == 0)
inline replicate_entry(own) {
  replicas[own].entry_count = 1;
  is_committed = true
}

#define can_request_pre_vote(own) (IS_READY(own) && replicas[own].term < TERMS)
inline request_pre_vote(own) {
  ADD(replicas[own].pre_vote_requests,
      REQUEST(replicas[own].term, replicas[own].token, replicas[own].entry_count))
}

/* After a pre-vote, a handover or a split vote. */
#define can_start_vote(own) (IS_READY(own) && replicas[own].term < TERMS)
inline start_vote(own) {
  replicas[own].term++;
  replicas[own].voted_for = own;
  replicas[own].is_candidate = true;
  ADD(replicas[own].vote_requests,
      REQUEST(replicas[own].term, replicas[own].token, replicas[own].entry_count))
}

#define HAS_REQUEST(requests, own, request_term, request_token, ignores_log) \
  (HAS(requests, REQUEST(request_term, request_token, 1)) || \
   (HAS(requests, REQUEST(request_term, request_token, 0)) && \
    (replicas[own].entry_count == 0 || ignores_log)))

#define can_grant_early_vote(own, candidate, request_token) \
  (IS_READY(own) && replicas[own].term < TERMS && \
   HAS_REQUEST(replicas[candidate].pre_vote_requests, own, replicas[own].term, request_token, \
               MUTATED(early_vote_ignores_log)))
inline grant_early_vote(own, candidate, request_token) {
  replicas[own].term++;
  replicas[own].is_candidate = false;
  replicas[own].voted_for = (MUTATED(early_vote_is_not_recorded) -> NOBODY : candidate);
  REACH(early_votes_cross,
        replicas[candidate].term == replicas[own].term && replicas[candidate].voted_for == own &&
        replicas[own].vote_requests == 0);
  ADD(replicas[own].grants[candidate], GRANT(replicas[own].term, request_token))
}

#define can_grant_vote(own, candidate, request_token, request_term) \
  (IS_READY(own) && request_term <= TERMS && \
   (request_term > replicas[own].term || \
    (request_term == replicas[own].term && replicas[own].voted_for == NOBODY)) && \
   HAS_REQUEST(replicas[candidate].vote_requests, own, request_term, request_token, false))
inline grant_vote(own, candidate, request_token, request_term) {
  enter_term(own, request_term);
  replicas[own].voted_for = candidate;
  ADD(replicas[own].grants[candidate], GRANT(request_term, request_token))
}

#define can_receive_grant(own, voter, grant_token, grant_term) \
  (IS_READY(own) && grant_term <= TERMS && grant_term >= replicas[own].term && \
   HAS(replicas[voter].grants[own], GRANT(grant_term, grant_token)))
inline receive_grant(own, voter, grant_token, grant_term) {
  enter_term(own, grant_term);
  REACH(early_vote_follows_restart,
        replicas[own].voted_for == NOBODY && grant_token != replicas[own].token);
  WHEN((grant_token == replicas[own].token || MUTATED(candidate_ignores_restart)) &&
       (replicas[own].is_candidate || replicas[own].voted_for == NOBODY ||
        MUTATED(candidate_ignores_own_vote)),
       REACH(early_vote_elects, !replicas[own].is_candidate);
       replicas[own].voted_for = own;
       replicas[own].is_candidate = true;
       assert(leaders[grant_term] == NOBODY || leaders[grant_term] == own);
       assert(!is_committed || replicas[own].entry_count == 1);
       leaders[grant_term] = own)
}

#define can_restart(own) (RESTARTS && !has_restarted)
inline restart(own) {
  has_restarted = true;
  replicas[own].term = 0;
  replicas[own].voted_for = (MUTATED(recovery_keeps_vote) -> NOBODY : own);
  replicas[own].is_candidate = false;
  replicas[own].entry_count = 0;
  replicas[own].token = 1;
  replicas[own].unprobed_peers = BIT(NEXT(own)) | BIT(PREVIOUS(own))
}

/* The restarted replica then catches up with the greatest term and log, whose vote it has used. */
#define can_probe_peer(own, peer) HAS(replicas[own].unprobed_peers, peer)
inline probe_peer(own, peer) {
  replicas[peer].token = 1;
  replicas[own].term = MAX(replicas[own].term, replicas[peer].term);
  replicas[own].entry_count = MAX(replicas[own].entry_count, replicas[peer].entry_count);
  REMOVE(replicas[own].unprobed_peers, peer)
}

#define TOKEN_STEPS(own, peer, token) \
  STEP(grant_early_vote, own, peer, token) \
  STEP(grant_vote, own, peer, token, 1) \
  STEP(grant_vote, own, peer, token, 2) \
  STEP(receive_grant, own, peer, token, 1) \
  STEP(receive_grant, own, peer, token, 2)
#define PEER_STEPS(own, peer) \
  TOKEN_STEPS(own, peer, 0) TOKEN_STEPS(own, peer, 1) STEP(probe_peer, own, peer)
#define REPLICA_STEPS(own) \
  PEER_STEPS(own, NEXT(own)) PEER_STEPS(own, PREVIOUS(own)) \
  STEP(request_pre_vote, own) STEP(start_vote, own) STEP(restart, own)

active proctype shard() {
  d_step {
    replicas[0].entry_count = 1;
    replicas[0].voted_for = 0;
    replicas[0].is_candidate = true
  }
end:
  do
  STEP(replicate_entry, 1)
  STEP(replicate_entry, 2)
  REPLICA_STEPS(0)
  REPLICA_STEPS(1)
  REPLICA_STEPS(2)
  od
}
