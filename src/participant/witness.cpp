#include "participant/witness.h"

#include <absl/container/btree_map.h>

namespace firmdb::participant {
namespace {

using namespace std::chrono_literals;
using state::BallotStep;

constexpr Duration kCollectionInterval = 10ms;
/// The pause between two passes over the attempts, in which the homes' replies arrive.
constexpr Duration kCollectionPause = 100ms;
constexpr std::size_t kCollectedSlotsPerStep = 4096;
constexpr unsigned kMaxBackoffFactor = 8;

}  // namespace

void Witness::handle_ballot(SiteId sender, const site::BallotMessage& request) {
  if (request.step == BallotStep::kLearn) {
    const auto recovery = recoveries_.find(request.attempt);
    if (recovery == recoveries_.end()) {
      return;
    }
    state::Ballot& highest = recovery->second.highest_ballot;
    highest = std::max(highest, request.input.promised);
  }
  const bool is_commit_proposal = request.step == BallotStep::kAccept && request.input.accepted &&
                                  request.input.accepted->ballot == state::kCommitBallot;
  if (is_commit_proposal &&
      request.deadline <= std::max(context_.node.now.wall, context_.log.get_horizon())) {
    return;
  }
  context_.log.append_record(state::BallotRecord{request, sender});
}

void Witness::handle_recover(SiteId sender, const site::Recover& request) {
  const state::AttemptHeader& header = request.header;
  if (header.witnesses.size() != 2 || header.witnesses.front() != context_.get_site() ||
      header.id.home == context_.get_site()) {
    return;
  }
  Recovery& recovery = recoveries_[header.id];
  if (std::ranges::count(recovery.requesters, sender) == 0) {
    recovery.requesters.push_back(sender);
  }
  const MonotonicTime now = context_.node.now.monotonic;
  if (now < recovery.next_ballot_at) {
    return;
  }
  const SiteId partner = header.witnesses.back();
  const Duration ballot_time =
      context_.router.get_round_trip(partner) + (3 * context_.log.get_latency()) + 2ms;
  recovery.ballot_count = std::min(recovery.ballot_count + 1, kMaxBackoffFactor);
  recovery.next_ballot_at = now + (ballot_time * (recovery.ballot_count + 1));
  // An unanswered ballot is repeated, not raised: a new one would preempt the ballot of home, which
  // is the only one that can finish while the partner is silent.
  const state::WitnessedAttempt* attempt = context_.state.witnessed_attempts.find(header.id);
  if (attempt != nullptr && !attempt->decider.is_chosen &&
      attempt->decider.promised == recovery.started_ballot &&
      recovery.started_ballot >= recovery.highest_ballot) {
    context_.send_completion(partner,
                             site::BallotMessage{header.id, header.deadline, kMaxCriticality,
                                                 BallotStep::kJoin, attempt->decider},
                             kMaxCriticality);
    return;
  }
  context_.node.metrics.increment(site::Counter::kWitnessBallots);
  context_.log.append_record(state::BallotRecord{
      {header.id, header.deadline, kMaxCriticality, BallotStep::kStart, {recovery.highest_ballot}},
      partner});
}

void Witness::on_ballot_logged(const state::BallotRecord& record,
                               const state::DeciderState& decider) {
  site::BallotMessage reply = record.request;
  reply.input = decider;
  const bool is_own_ballot =
      record.request.step == BallotStep::kStart || record.request.step == BallotStep::kLearn;
  if (!is_own_ballot || decider.is_chosen) {
    reply.step = BallotStep::kLearn;
    context_.send_completion(is_own_ballot ? reply.attempt.home : record.partner, reply,
                             reply.criticality);
  } else if (record.request.step == BallotStep::kStart) {
    if (const auto recovery = recoveries_.find(reply.attempt); recovery != recoveries_.end()) {
      recovery->second.started_ballot = decider.promised;
    }
    reply.step = BallotStep::kJoin;
    context_.send_completion(record.partner, reply, reply.criticality);
  }
  if (!decider.is_chosen) {
    return;
  }
  if (const auto recovery = recoveries_.extract(reply.attempt)) {
    const site::Resolve resolve{{reply.attempt, reply.deadline, decider.get_commit_timestamp()}};
    for (const SiteId requester : recovery.mapped().requesters) {
      context_.send_completion(requester, resolve, kMaxCriticality);
    }
  }
}

void Witness::handle_forgotten(const site::Forgotten& message) {
  state::ForgetRecord record;
  for (const state::AttemptId& id : message.attempts) {
    const state::WitnessedAttempt* attempt = context_.state.witnessed_attempts.find(id);
    if (attempt != nullptr && attempt->deadline <= context_.state.clock.horizon) {
      record.attempts.push_back(id);
      recoveries_.erase(id);
    }
  }
  if (!record.attempts.empty()) {
    context_.log.append_record(record);
  }
}

MonotonicTime Witness::poll() {
  auto& attempts = context_.state.witnessed_attempts;
  const Instant now = context_.node.now;
  if (attempts.size() == 0 || now.monotonic < next_collection_at_) {
    return attempts.size() == 0 ? MonotonicTime::max() : next_collection_at_;
  }
  absl::btree_map<SiteId, site::Inquire> inquiries;
  collection_cursor_ = attempts.visit_slots(
      collection_cursor_, kCollectedSlotsPerStep, [&](const state::WitnessedAttempt& attempt) {
        const state::AttemptId& id = std::remove_reference_t<decltype(attempts)>::get_key(attempt);
        if (attempt.deadline > now.wall || !context_.router.is_reachable(id.home)) {
          return;
        }
        if (attempt.deadline <= context_.state.clock.horizon) {
          inquiries[id.home].attempts.push_back(id);
        } else {
          context_.log.request_entry();
        }
      });
  for (const auto& [home, inquiry] : inquiries) {
    context_.send_completion(home, inquiry);
  }
  next_collection_at_ =
      now.monotonic + (collection_cursor_ == 0 ? kCollectionPause : kCollectionInterval);
  return next_collection_at_;
}

}  // namespace firmdb::participant
