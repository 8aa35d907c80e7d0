// Failure detection, voting and candidacy of a replica that is caught up and does not lead.
//
// Write-before-send: a vote, including the candidate's own, counts only once its term is durable.
#pragma once

#include "replication/context.h"

namespace firmdb::replication {

class Election {
 public:
  explicit Election(Context& context);

  /// Uses up the vote of the current term, which an earlier incarnation may have cast.
  void on_floor_learned();
  void on_term_ending(bool has_floor);
  /// `peer` sent a message with an unchanged restart epoch.
  void on_peer_heard(ReplicaIndex peer);
  /// Restarts the election timer. `leader` is this replica when it steps down.
  void on_leader_contact(ReplicaIndex leader);
  /// The leader reports that it hears no majority. Shortens the election timeout.
  void on_quorum_lost();
  /// Both messages must be of the current term.
  void on_vote_request(ReplicaIndex candidate, const VoteRequest& request);
  void on_vote_grant(ReplicaIndex voter, const VoteGrant& grant);
  void discard_grants();
  /// An impaired replica delays its candidacy, so that it leads only if no other can.
  void set_impaired(bool is_impaired) { is_impaired_ = is_impaired; }
  /// Any replica votes, but only one that may be a voter campaigns.
  void set_eligible(bool is_eligible);

  enum class Outcome : std::uint8_t { kNone, kWonPreVote, kWonVote, kGrantsEarlyVote };
  Outcome poll();
  /// After kGrantsEarlyVote and the start of the next term, casts that term's vote.
  void grant_early_vote();
  /// Requests votes for the current term, which this replica has just started.
  void start_vote();

  [[nodiscard]] bool is_candidate() const { return pre_vote_ || vote_; }
  /// No leader has been heard for long enough to support a candidate.
  [[nodiscard]] bool is_leader_silent() const;
  /// This replica has just granted a pre-vote. Entries of a returning leader would now make it
  /// refuse the vote, after the candidate has deposed that leader.
  [[nodiscard]] bool awaits_vote_request() const {
    return context_.get_time() < vote_request_due_at_;
  }
  /// The leader has fallen silent, and an undisturbed successor could still be
  /// committing its first entries.
  [[nodiscard]] bool is_in_progress() const;

 private:
  struct Ballot {
    Token first_token = 0;
    RunningTime started_at;
    RunningTime next_request;
    /// When the term of a vote became durable.
    RunningTime durable_at = RunningTime::max();
    /// Another candidate of the term has a shorter log, or an equal log and a higher index.
    bool has_weaker_rival = false;
    ReplicaSet grants;
  };

  /// A pre-vote request that is answered with the vote of the next term.
  struct EarlyVote {
    ReplicaIndex candidate = 0;
    Token token = 0;
  };

  void grant_vote(ReplicaIndex candidate, Token token);
  void answer_pre_vote_requests();
  void answer_pre_vote_request(ReplicaIndex candidate, const VoteRequest& request);
  /// Also requests a poll at the time at which it becomes true.
  bool is_election_likely();
  void start_pre_vote();
  void record_participation();
  [[nodiscard]] Duration get_delay_allowance() const;
  [[nodiscard]] RunningTime get_silence_deadline() const;
  Ballot open_ballot();
  /// Sends the requests that are due. Returns true if a majority has granted.
  bool poll_ballot(Ballot& ballot, bool is_pre_vote);
  /// True with at most three voters.
  [[nodiscard]] bool is_any_pair_quorum() const;
  /// 0 for the voter after the last leader, which itself has the highest rank.
  [[nodiscard]] int get_rank(ReplicaIndex replica) const;
  [[nodiscard]] RunningTime get_deadline() const;
  [[nodiscard]] Duration get_stagger_interval() const;

  Context& context_;
  std::optional<ReplicaIndex> voted_for_;
  /// The token of a granted request whose reply waits for the term to be durable.
  std::optional<Token> unsent_grant_;
  std::optional<Token> granted_pre_vote_token_;
  std::optional<EarlyVote> early_vote_;
  /// The term after that of the latest pre-vote, and the first token of that term's pre-votes.
  Term requested_term_{};
  Token first_request_token_ = 0;
  /// Both can be open: a candidate that times out still accepts late votes.
  std::optional<Ballot> pre_vote_;
  std::optional<Ballot> vote_;
  /// Candidacies are staggered in index order, starting after this replica.
  ReplicaIndex last_leader_;
  Term last_leader_term_{};
  Term last_vote_term_{};
  /// The last time that a leader was heard or a vote was sent.
  RunningTime last_contact_;
  RunningTime timer_start_;
  /// The first heartbeat without a quorum since last_contact_.
  std::optional<RunningTime> quorum_lost_at_;
  /// Set once between two contacts, so a candidate that cannot win does not block the others.
  std::optional<RunningTime> yield_until_;
  RunningTime vote_request_due_at_;
  /// Requests that wait until the leader has been silent for long enough.
  PerReplica<std::optional<VoteRequest>> pre_vote_requests_{};
  /// Set once between two leaders, so that it cannot exclude a restarted replica for long.
  RunningTime in_progress_until_;
  bool has_participated_ = false;
  /// The silent leader whose term ended at suspected_at_.
  std::optional<ReplicaIndex> suspected_leader_;
  RunningTime suspected_at_;
  bool is_impaired_ = false;
  bool is_eligible_ = false;
};

}  // namespace firmdb::replication
