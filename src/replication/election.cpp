#include "replication/election.h"

namespace firmdb::replication {
namespace {

constexpr SendOptions kVoteSend{
    .priority = kControlPriority, .is_urgent = true, .is_redundant = true};

}  // namespace

Election::Election(Context& context)
    : context_(context), last_leader_(std::ranges::max(context.get_configuration().get_voters())) {}

void Election::set_eligible(bool is_eligible) {
  is_eligible_ = is_eligible;
  if (!is_eligible) {
    pre_vote_.reset();
  }
}

void Election::on_floor_learned() {
  voted_for_ = context_.self;
  timer_start_ = context_.get_time();
  last_contact_ = context_.get_time();
}

// Only a needless or a failed election raises the timeout, so that a series of real faults or
// handovers does not slow the next failover.
void Election::on_peer_heard(ReplicaIndex peer) {
  if (suspected_leader_ == peer) {
    suspected_leader_.reset();
    if (context_.get_time() < suspected_at_ + context_.get_election_timeout()) {
      context_.health.record_election();
    }
  }
}

void Election::on_term_ending(bool has_floor) {
  if (last_leader_term_ != context_.log.get_term() && has_floor) {
    context_.health.record_election();
  } else if (is_leader_silent()) {
    suspected_leader_ = last_leader_;
    suspected_at_ = context_.get_time();
  }
  voted_for_.reset();
  vote_request_due_at_ = {};
  unsent_grant_.reset();
  pre_vote_.reset();
  vote_.reset();
  pre_vote_requests_ = {};
}

void Election::on_leader_contact(ReplicaIndex leader) {
  if (last_leader_term_ == context_.log.get_term()) {
    context_.health.record_silence(context_.get_time() - last_contact_ -
                                   context_.get_max_base_round_trip());
  }
  context_.log.set_next_term_reserved(false);
  last_leader_ = leader;
  last_leader_term_ = context_.log.get_term();
  timer_start_ = last_contact_ = context_.get_time();
  has_participated_ = context_.get_time() < in_progress_until_;
  yield_until_.reset();
  quorum_lost_at_.reset();
  pre_vote_.reset();
  vote_.reset();
  pre_vote_requests_ = {};
}

// The leader has already waited for two heartbeat intervals without hearing a majority. Its first
// report does not count, because this replica's reply to it may restore the majority. Between sites
// it does, because that happens before the pre-vote request arrives.
void Election::on_quorum_lost() {
  quorum_lost_at_ = quorum_lost_at_.value_or(context_.get_time());
  if (!is_candidate() &&
      (context_.get_time() >= *quorum_lost_at_ + get_stagger_interval() ||
       context_.get_max_base_round_trip() > context_.options.heartbeat_interval)) {
    timer_start_ =
        std::min(timer_start_, last_contact_ - (context_.options.min_election_timeout / 3));
  }
}

void Election::on_vote_request(ReplicaIndex candidate, const VoteRequest& request) {
  if (request.last_position < context_.log.get_last_position() &&
      !context_.get_other_voters().contains(candidate)) {
    return;  // It has missed its removal, and its timeout shows nothing about the leader.
  }
  if (request.is_pre_vote) {
    pre_vote_requests_[candidate] = request;
  } else if (voted_for_.value_or(candidate) == candidate &&
             request.last_position >= context_.log.get_last_position()) {
    grant_vote(candidate, request.token);
  } else if (vote_) {
    // The vote may be split. Of two rivals, exactly one starts the next term without a timeout.
    vote_->has_weaker_rival =
        vote_->has_weaker_rival || std::pair(request.last_position, context_.self) <
                                       std::pair(context_.log.get_last_position(), candidate);
  } else if (!voted_for_ && !pre_vote_ && !is_impaired_) {
    // The log of `candidate` is too short, so its election may fail.
    start_pre_vote();
  }
}

void Election::grant_vote(ReplicaIndex candidate, Token token) {
  voted_for_ = candidate;
  unsent_grant_ = token;
  record_participation();
  pre_vote_.reset();
}

void Election::grant_early_vote() {
  const auto [candidate, token] = *std::exchange(early_vote_, std::nullopt);
  grant_vote(candidate, token);
  context_.request_poll();
}

// Heartbeats are periodic, so only the variation of their delay counts. After a vote, the first one
// takes a round trip.
Duration Election::get_delay_allowance() const {
  return context_.get_max_round_trip() / (last_leader_term_ == context_.log.get_term() ? 2 : 1);
}

// A heartbeat without a quorum shows that no delay explains the lack of one with a quorum.
RunningTime Election::get_silence_deadline() const {
  const bool has_lost_quorum = quorum_lost_at_ && last_leader_term_ == context_.log.get_term();
  return last_contact_ + context_.options.min_election_timeout * 2 / 3 +
         (has_lost_quorum ? Duration() : get_delay_allowance());
}

bool Election::is_leader_silent() const { return context_.get_time() >= get_silence_deadline(); }

bool Election::is_in_progress() const {
  return has_participated_ ? context_.get_time() < in_progress_until_ : is_leader_silent();
}

void Election::record_participation() {
  if (!std::exchange(has_participated_, true)) {
    in_progress_until_ = context_.get_time() + 4 * context_.options.heartbeat_interval +
                         5 * context_.get_shard_round_trip();
  }
}

void Election::answer_pre_vote_requests() {
  // The requesters have not voted for this candidate, which yields only if it cannot win or its
  // votes are overdue.
  ReplicaSet requesters;
  for (ReplicaIndex peer = 0; peer < kMaxReplicaCount; ++peer) {
    requesters.assign(peer, pre_vote_requests_[peer].has_value());
  }
  const Configuration& configuration = context_.get_configuration();
  if (vote_ && !pre_vote_ && configuration.is_quorum(configuration.get_voters() - requesters) &&
      !context_.check_deadline(vote_->durable_at + (2 * get_stagger_interval()))) {
    return;
  }
  // Rivals in a term without a leader compare their logs at once, or both would win the pre-vote.
  const bool has_rivals = pre_vote_ && !voted_for_ && last_leader_term_ != context_.log.get_term();
  for (const ReplicaIndex peer : requesters) {
    if (!early_vote_ && (has_rivals || context_.check_deadline(get_silence_deadline()))) {
      answer_pre_vote_request(peer, *std::exchange(pre_vote_requests_[peer], std::nullopt));
    }
  }
}

void Election::answer_pre_vote_request(ReplicaIndex candidate, const VoteRequest& request) {
  const RunningTime now = context_.get_time();
  const LogPosition threshold = context_.log.get_last_position();
  const bool is_only_alternative = is_any_pair_quorum() && last_leader_ != context_.self;
  if (request.last_position < threshold && !is_candidate() &&
      (!is_impaired_ || is_only_alternative)) {
    start_pre_vote();
  }
  // Of two simultaneous candidates with equal logs, the lower rank proceeds.
  if (request.last_position < threshold ||
      (pre_vote_ && request.last_position == threshold &&
       get_rank(context_.self) < get_rank(candidate) &&
       now < pre_vote_->started_at + get_stagger_interval() + context_.get_max_round_trip())) {
    if (pre_vote_ && request.token != granted_pre_vote_token_) {
      // The request shows that `candidate` would grant this replica's, unless a grant is in
      // transit.
      pre_vote_->grants.insert(candidate);
    }
    return;
  }
  // Of three replicas, these two are the majority that the pre-vote looks for (spec/election.pml).
  // If each voted for the other, the term would have no leader. After a failed election, the rivals
  // compare their logs in a pre-vote.
  const bool has_lost_leader =
      last_leader_term_ == context_.log.get_term() && last_leader_term_ != Term{};
  if (context_.get_configuration().is_quorum(make_replica_set({context_.self, candidate})) &&
      has_lost_leader &&
      (!pre_vote_ || request.last_position > threshold ||
       get_rank(candidate) < get_rank(context_.self))) {
    early_vote_ = {candidate, request.token};
    return;
  }
  record_participation();
  if (!yield_until_) {
    yield_until_ = now + 2 * get_stagger_interval();
    vote_request_due_at_ = now + get_stagger_interval() + (context_.options.heartbeat_interval / 2);
    pre_vote_.reset();
  }
  granted_pre_vote_token_ = request.token;
  context_.send_message(candidate, VoteGrant{request.token, true}, kVoteSend);
}

void Election::on_vote_grant(ReplicaIndex voter, const VoteGrant& grant) {
  if (!grant.is_pre_vote && !voted_for_ && requested_term_ == context_.log.get_term()) {
    start_vote();
  }
  std::optional<Ballot>& ballot = grant.is_pre_vote ? pre_vote_ : vote_;
  if (ballot && grant.token >= ballot->first_token &&
      (grant.is_pre_vote || context_.is_token_valid(grant.token))) {
    ballot->grants.insert(voter);
  }
}

// Safety does not depend on pre-votes, so they stay.
void Election::discard_grants() {
  if (vote_) {
    vote_->grants = {};
    vote_->next_request = {};
  }
}

Election::Outcome Election::poll() {
  const bool is_term_durable = context_.log.is_term_durable();
  if (unsent_grant_ && is_term_durable) {
    context_.send_message(*voted_for_, VoteGrant{*unsent_grant_, false}, kVoteSend);
    unsent_grant_.reset();
    if (std::exchange(last_vote_term_, context_.log.get_term()) != context_.log.get_term()) {
      timer_start_ = last_contact_ = context_.get_time();
    }
  }
  if (vote_ && is_term_durable) {
    vote_->durable_at = std::min(vote_->durable_at, context_.get_time());
  }
  if (vote_ && poll_ballot(*vote_, false)) {
    return Outcome::kWonVote;
  }
  if (vote_ && vote_->has_weaker_rival && is_term_durable &&
      context_.check_deadline(vote_->durable_at + (context_.options.heartbeat_interval / 2))) {
    return Outcome::kWonPreVote;
  }
  if (vote_ && !is_term_durable) {
    // The voters' disks are probably as slow, and a new term would restart their writes.
    timer_start_ = std::max(timer_start_, context_.get_time());
  }
  context_.log.set_next_term_reserved(is_election_likely());
  if (is_term_durable) {
    answer_pre_vote_requests();
    if (early_vote_) {
      return Outcome::kGrantsEarlyVote;
    }
    if (context_.check_deadline(get_deadline())) {
      start_pre_vote();
    }
  } else if (context_.get_time() >= get_deadline()) {
    // This disk may hang for good, and the shard may need a restarted peer to elect a leader.
    record_participation();
  }
  return pre_vote_ && poll_ballot(*pre_vote_, true) ? Outcome::kWonPreVote : Outcome::kNone;
}

// A longer silence without a new term means that only this replica has lost the leader.
bool Election::is_election_likely() {
  // A removed replica that restarted with the next term would depose the leader.
  return is_eligible_ && context_.get_configuration().get_voters().contains(context_.self) &&
         last_leader_term_ == context_.log.get_term() &&
         context_.check_deadline(get_silence_deadline()) &&
         context_.get_time() < last_contact_ + (2 * context_.get_election_timeout()) +
                                   context_.get_shard_round_trip();
}

void Election::start_pre_vote() {
  if (!is_eligible_) {
    record_participation();  // Otherwise is_in_progress() would never end.
    return;
  }
  pre_vote_ = open_ballot();
  const Term next_term = get_next_term(context_.log.get_term());
  if (std::exchange(requested_term_, next_term) != next_term) {
    first_request_token_ = pre_vote_->first_token;
  }
  ++context_.counters.pre_votes;
}

void Election::start_vote() {
  voted_for_ = context_.self;
  vote_ = open_ballot();
  if (requested_term_ == context_.log.get_term()) {
    // A vote can also answer one of the pre-vote's requests.
    vote_->first_token = first_request_token_;
  }
  ++context_.counters.elections;
  poll_ballot(*vote_, false);
}

Election::Ballot Election::open_ballot() {
  record_participation();
  const auto max_jitter = static_cast<std::uint64_t>(context_.get_election_timeout().count()) / 2;
  timer_start_ = context_.get_time() + context_.get_max_round_trip() / 2 +
                 Duration(context_.draw_random(max_jitter + 1));
  return {.first_token = context_.issue_token(), .started_at = context_.get_time()};
}

bool Election::poll_ballot(Ballot& ballot, bool is_pre_vote) {
  if (context_.check_deadline(ballot.next_request)) {
    ballot.next_request = context_.get_time() + context_.options.heartbeat_interval;
    context_.request_poll_at(ballot.next_request);
    const VoteRequest request{context_.get_token(), is_pre_vote, context_.log.get_last_position()};
    for (const ReplicaIndex peer : context_.get_other_voters() - ballot.grants) {
      context_.send_message(peer, request, kVoteSend);
    }
  }
  ballot.grants.assign(context_.self, is_pre_vote || context_.log.is_term_durable());
  return context_.get_configuration().is_quorum(ballot.grants);
}

bool Election::is_any_pair_quorum() const {
  return context_.get_configuration().get_voters().size() <= 3;
}

int Election::get_rank(ReplicaIndex replica) const {
  const auto get_distance = [&](ReplicaIndex other) {
    return (other + kMaxReplicaCount - last_leader_ - 1) % kMaxReplicaCount;
  };
  return static_cast<int>(std::ranges::count_if(
      context_.get_configuration().get_voters(),
      [&](ReplicaIndex voter) { return get_distance(voter) < get_distance(replica); }));
}

RunningTime Election::get_deadline() const {
  const auto voter_count = static_cast<int>(context_.get_configuration().get_voters().size());
  const Duration impairment_delay =
      (voter_count * context_.options.heartbeat_interval) + (2 * context_.get_max_round_trip());
  // The requests of two followers may cross, because each counts as a grant for the better one.
  const Duration stagger =
      get_stagger_interval() - (is_any_pair_quorum() ? context_.get_max_round_trip() : Duration());
  const Duration delay =
      (get_rank(context_.self) * stagger) + (is_impaired_ ? impairment_delay : Duration());
  // The first pre-vote request travels during the timeout, since its receiver checks that too.
  // Stalls lengthen the measured round trip, and must not shorten the timeout.
  const Duration allowance = last_leader_term_ == context_.log.get_term()
                                 ? -std::min(context_.get_max_base_round_trip() / 2,
                                             context_.options.min_election_timeout / 3)
                                 : get_delay_allowance();
  return std::max(timer_start_ + context_.get_silence_timeout() + allowance + delay,
                  yield_until_.value_or(RunningTime{}));
}

Duration Election::get_stagger_interval() const {
  return context_.options.heartbeat_interval / 2 + context_.get_max_round_trip();
}

}  // namespace firmdb::replication
