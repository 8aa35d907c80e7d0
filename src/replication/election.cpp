#include "replication/election.h"

namespace firmdb::replication {
namespace {

constexpr SendOptions kVoteSend{
    .priority = kControlPriority, .is_urgent = true, .is_redundant = true};

}  // namespace

Election::Election(Context& context)
    : context_(context), last_leader_(static_cast<ReplicaIndex>(context.peers.size())) {}

void Election::on_floor_learned() {
  voted_for_ = context_.self;
  timer_start_ = context_.get_time();
  last_contact_ = context_.get_time();
}

void Election::on_term_changed() {
  voted_for_.reset();
  unsent_grant_.reset();
  pre_vote_.reset();
  vote_.reset();
  must_replace_candidate_ = false;
}

void Election::on_leader_contact(ReplicaIndex leader) {
  if (last_leader_term_ == context_.log.get_term()) {
    context_.health.record_silence(context_.get_time() - last_contact_ -
                                   context_.get_max_round_trip());
  }
  last_leader_ = leader;
  last_leader_term_ = context_.log.get_term();
  timer_start_ = last_contact_ = context_.get_time();
  yield_until_.reset();
  pre_vote_.reset();
  vote_.reset();
  must_replace_candidate_ = false;
}

void Election::on_vote_request(ReplicaIndex candidate, const VoteRequest& request) {
  if (request.is_pre_vote) {
    on_pre_vote_request(candidate, request);
  } else if (voted_for_.value_or(candidate) == candidate &&
             request.last_position >= context_.log.get_last_position()) {
    voted_for_ = candidate;
    unsent_grant_ = request.token;
    pre_vote_.reset();
  }
}

bool Election::is_leader_silent() const {
  const Duration min_silence =
      context_.options.min_election_timeout * 2 / 3 + context_.get_max_round_trip();
  return context_.get_time() - last_contact_ >= min_silence;
}

void Election::on_pre_vote_request(ReplicaIndex candidate, const VoteRequest& request) {
  const RunningTime now = context_.get_time();
  if (!is_leader_silent() || !context_.log.is_term_durable()) {
    return;
  }
  const LogPosition threshold = context_.log.get_last_position();
  if (request.last_position < threshold) {
    const bool is_only_alternative = context_.quorum_size == 2 && last_leader_ != context_.self;
    must_replace_candidate_ = !is_candidate() && (!is_impaired_ || is_only_alternative);
    return;
  }
  // Of two simultaneous candidates with equal logs, the lower index proceeds.
  if (pre_vote_ && request.last_position == threshold && context_.self < candidate &&
      now < pre_vote_->started_at + get_stagger_interval()) {
    return;
  }
  if (!yield_until_) {
    yield_until_ = now + 2 * get_stagger_interval();
    pre_vote_.reset();
  }
  context_.send_message(candidate, VoteGrant{request.token, true}, kVoteSend);
}

void Election::on_vote_grant(ReplicaIndex voter, const VoteGrant& grant) {
  std::optional<Ballot>& ballot = grant.is_pre_vote ? pre_vote_ : vote_;
  if (ballot && grant.token >= ballot->first_token && context_.is_token_valid(grant.token)) {
    ballot->grants.set(voter);
  }
}

void Election::discard_grants() {
  for (std::optional<Ballot>* ballot : {&pre_vote_, &vote_}) {
    if (*ballot) {
      (*ballot)->grants.reset();
      (*ballot)->next_request = {};
    }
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
  if (vote_ && poll_ballot(*vote_, false)) {
    return Outcome::kWonVote;
  }
  if (vote_ && !is_term_durable) {
    // The voters' disks are probably as slow, and a new term would restart their writes.
    timer_start_ = std::max(timer_start_, context_.get_time());
  }
  if (is_term_durable &&
      (std::exchange(must_replace_candidate_, false) || context_.check_deadline(get_deadline()))) {
    pre_vote_ = open_ballot();
    ++context_.counters.pre_votes;
  }
  return pre_vote_ && poll_ballot(*pre_vote_, true) ? Outcome::kWonPreVote : Outcome::kNone;
}

void Election::start_vote() {
  voted_for_ = context_.self;
  vote_ = open_ballot();
  ++context_.counters.elections;
  poll_ballot(*vote_, false);
}

Election::Ballot Election::open_ballot() {
  const auto max_jitter = static_cast<std::uint64_t>(context_.get_election_timeout().count()) / 2;
  timer_start_ = context_.get_time() + Duration(context_.draw_random(max_jitter + 1));
  return {.first_token = context_.issue_token(), .started_at = context_.get_time()};
}

bool Election::poll_ballot(Ballot& ballot, bool is_pre_vote) {
  if (context_.check_deadline(ballot.next_request)) {
    ballot.next_request = context_.get_time() + context_.options.heartbeat_interval;
    context_.request_poll_at(ballot.next_request);
    const VoteRequest request{context_.get_token(), is_pre_vote, context_.log.get_last_position()};
    for (const ReplicaIndex peer : context_.peers) {
      if (!ballot.grants.test(peer)) {
        context_.send_message(peer, request, kVoteSend);
      }
    }
  }
  ballot.grants.set(context_.self, is_pre_vote || context_.log.is_term_durable());
  return ballot.grants.count() >= context_.quorum_size;
}

RunningTime Election::get_deadline() const {
  const int replica_count = static_cast<int>(context_.peers.size()) + 1;
  const int rank = (context_.self + replica_count - last_leader_ - 1) % replica_count;
  const int slot = is_impaired_ ? rank + 2 * replica_count : rank;
  return std::max(timer_start_ + context_.get_election_timeout() + slot * get_stagger_interval(),
                  yield_until_.value_or(RunningTime{}));
}

Duration Election::get_stagger_interval() const {
  return context_.options.heartbeat_interval / 2 + context_.get_max_round_trip();
}

}  // namespace firmdb::replication
