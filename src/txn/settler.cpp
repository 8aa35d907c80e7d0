#include "txn/settler.h"

namespace firmdb::txn {
namespace {

using namespace std::chrono_literals;
using state::AttemptId;
using state::BallotStep;
using state::HomeAttempt;

constexpr Duration kOutcomeResendInterval = 100ms;
constexpr Duration kForgetDelay = 4ms;
constexpr unsigned kMaxBackoffFactor = 10;
constexpr state::DeciderState kRevoked{.accepted = state::Acceptance{state::kRevokeBallot}};

bool contains_site(const state::SiteList& sites, SiteId site) {
  return std::ranges::find(sites, site) != sites.end();
}

site::Resolve make_resolve(const HomeAttempt& attempt) {
  const state::AttemptHeader& header = attempt.record.header;
  return {{header.id, header.deadline, attempt.decider.get_commit_timestamp()}, true};
}

}  // namespace

void Settler::send_resolve(SiteId participant, const site::Resolve& message, Criticality urgency) {
  context_.send_completion(
      participant, message, urgency,
      context_.router.is_deadline_near(participant, message.resolution.deadline));
}

void Settler::drop_attempt(const state::AttemptHeader& header,
                           const state::SiteList& participants) {
  for (const SiteId participant : participants) {
    send_resolve(participant, {{header.id, header.deadline}}, 0);
  }
  context_.log.append_record(state::ForgetRecord{{header.id}});
}

void Settler::append_step(const state::AttemptHeader& header, BallotStep step,
                          const state::DeciderState& input, SiteId partner) {
  context_.log.append_record(
      state::BallotRecord{{header.id, header.deadline, header.criticality, step, input}, partner});
  context_.log.expedite_entry(header.deadline);
}

void Settler::start_ballot(const state::AttemptHeader& header, Settlement& settlement,
                           SiteId witness) {
  context_.node.metrics.increment(site::Counter::kHomeBallots);
  settlement.partner = witness;
  append_step(header, BallotStep::kStart, {settlement.highest_ballot}, witness);
}

void Settler::revoke_attempt(const state::AttemptHeader& header) {
  context_.node.metrics.increment(site::Counter::kRevocations);
  const HomeAttempt& attempt = *context_.state.home_attempts.find(header.id);
  if (header.witnesses.empty()) {
    // Invariant: without witnesses, only the leader that started an attempt can commit it.
    announce_outcome(attempt, kRevoked);
    append_step(header, BallotStep::kAccept, kRevoked, context_.get_site());
    settlements_.find_or_insert(header.id).has_learned_abort = true;
    return;
  }
  Settlement& settlement = settlements_.find_or_insert(header.id);
  const state::Ballot promised = attempt.decider.promised;
  if (promised != state::kCommitBallot) {
    settlement.stage = promised == state::kRevokeBallot ? Stage::kRevoking : Stage::kRecovering;
  }
  new_revocations_.push_back(header.id);
}

// This waits for the end of the poll, so that a new leader handles its buffered reports first.
void Settler::start_revocations() {
  for (const AttemptId& id : std::exchange(new_revocations_, {})) {
    Settlement* settlement = settlements_.find(id);
    const HomeAttempt* attempt = context_.state.home_attempts.find(id);
    if (settlement == nullptr || settlement->stage == Stage::kLearned ||
        attempt->decider.is_chosen) {
      continue;
    }
    if (settlement->stage == Stage::kUnrevoked) {
      append_step(attempt->record.header, BallotStep::kAccept, kRevoked, context_.get_site());
    } else {
      send_first_revocations(*attempt, *settlement);
    }
  }
}

void Settler::send_first_revocations(const HomeAttempt& attempt, Settlement& settlement) {
  schedule_retry(attempt, settlement);
  if (settlement.partner) {
    // A recovery is under way, which a revocation would only keep the first witness from
    // completing.
    settlement.stage = Stage::kRecovering;
    return;
  }
  settlement.stage = std::max(settlement.stage, Stage::kRevoking);
  const state::AttemptHeader& header = attempt.record.header;
  for (const SiteId witness : header.witnesses) {
    send_revocation(attempt, witness);
  }
  if (settlement.stage == Stage::kRecovering) {
    start_ballot(header, settlement, header.witnesses.back());
  }
}

// Invariant: a revocation follows a logged promise, so no later leader accepts commit. None is sent
// in Stage::kLearned, whose record may choose commit.
void Settler::send_revocation(const HomeAttempt& attempt, SiteId witness) {
  if (attempt.decider.promised == state::kCommitBallot) {
    return;
  }
  const state::AttemptHeader& header = attempt.record.header;
  const state::Acceptance abort{witness == header.witnesses.front() ? state::kOverrideBallot
                                                                    : state::kRevokeBallot};
  context_.send_recovery(
      witness,
      site::BallotMessage{
          header.id, header.deadline, kMaxCriticality, BallotStep::kAccept, {.accepted = abort}});
}

void Settler::forget_attempt(const AttemptId& id) {
  forgotten_.attempts.push_back(id);
  forget_at_ = std::min(forget_at_, context_.node.now.monotonic + kForgetDelay);
}

void Settler::send_join(const HomeAttempt& attempt, Settlement& settlement, SiteId witness) {
  const state::AttemptHeader& header = attempt.record.header;
  settlement.stage = Stage::kRecovering;
  context_.send_recovery(witness, site::BallotMessage{header.id, header.deadline, kMaxCriticality,
                                                      BallotStep::kJoin, attempt.decider});
  // The next ballot invalidates this one, so it waits for at least two intervals.
  settlement.retry_count = std::max(settlement.retry_count, 1U);
  schedule_retry(attempt, settlement);
}

// Sending the ballot invalidates the first witness's reply to the revocation, so it waits until
// that reply is overdue.
void Settler::on_ballot_logged(const state::BallotRecord& record) {
  Settlement* settlement = settlements_.find(record.request.attempt);
  if (settlement == nullptr || settlement->stage == Stage::kLearned) {
    return;
  }
  const HomeAttempt& attempt = *context_.state.home_attempts.find(record.request.attempt);
  if (record.request.step == BallotStep::kAccept) {
    send_first_revocations(attempt, *settlement);
  } else if (record.request.step == BallotStep::kStart &&
             (settlement->stage == Stage::kRecovering || settlement->retry_count > 0)) {
    send_join(attempt, *settlement, record.partner);
  }
}

void Settler::announce_outcome(const HomeAttempt& attempt, const state::DeciderState& proof) {
  const state::AttemptHeader& header = attempt.record.header;
  for (const SiteId participant : attempt.record.participants) {
    if (context_.router.is_deadline_near(participant, header.deadline)) {
      context_.send_recovery(
          participant, site::Resolve{{header.id, header.deadline, proof.get_commit_timestamp()}});
    }
  }
}

void Settler::learn_outcome(const state::AttemptHeader& header, state::DeciderState proof,
                            SiteId witness) {
  if (Settlement* settlement = settlements_.find(header.id)) {
    settlement->stage = Stage::kLearned;
    settlement->has_learned_abort = proof.has_accepted_abort();
  }
  proof.is_chosen = true;
  append_step(header, BallotStep::kLearn, proof, witness);
}

bool Settler::has_learned_abort(const AttemptId& id) const {
  const Settlement* settlement = settlements_.find(id);
  return settlement != nullptr && settlement->has_learned_abort;
}

void Settler::handle_report(SiteId witness, const site::BallotMessage& report) {
  const HomeAttempt* attempt = context_.state.home_attempts.find(report.attempt);
  if (attempt == nullptr || attempt->decider.is_chosen ||
      !contains_site(attempt->record.header.witnesses, witness)) {
    return;
  }
  const state::AttemptHeader& header = attempt->record.header;
  Settlement* settlement = settlements_.find(header.id);
  if (settlement != nullptr && settlement->stage == Stage::kLearned) {
    return;
  }
  const state::DeciderState& other = report.input;
  if ((other.is_chosen && other.accepted) ||
      (witness == header.witnesses.back() && other.has_accepted_abort())) {
    announce_outcome(*attempt, other);
    learn_outcome(header, other, witness);
  } else if (settlement != nullptr && settlement->stage == Stage::kUnrevoked) {
    // Invariant: once a witness has accepted commit in any ballot, only home can bring about abort.
    if (other.accepted && other.accepted->commit) {
      learn_outcome(header, other, witness);
    }
  } else if (settlement != nullptr && other.promised != state::kCommitBallot) {
    advance_revocation(*attempt, *settlement, witness, other);
  }
}

void Settler::advance_revocation(const HomeAttempt& attempt, Settlement& settlement, SiteId witness,
                                 const state::DeciderState& other) {
  const state::AttemptHeader& header = attempt.record.header;
  const state::Ballot ballot = other.accepted.value_or(state::Acceptance()).ballot;
  if (ballot == state::kOverrideBallot && settlement.stage == Stage::kRevoking) {
    learn_outcome(header, other, witness);
  } else if (ballot > state::kOverrideBallot && ballot == attempt.decider.promised) {
    append_step(header, BallotStep::kLearn, other, witness);
  } else if (other.promised > std::max(attempt.decider.promised, settlement.highest_ballot)) {
    settlement.highest_ballot = other.promised;
    settlement.stage = Stage::kRecovering;
    start_ballot(header, settlement, witness);
  } else if (witness == header.witnesses.back() && !settlement.partner) {
    // It has accepted commit in a ballot of the first witness, which has not replied to home.
    start_ballot(header, settlement, witness);
  }
}

void Settler::on_attempt_chosen(const HomeAttempt& attempt) {
  Settlement& settlement = settlements_.find_or_insert(attempt.record.header.id);
  settlement.unacknowledged = attempt.record.participants;
  settlement.retry_count = 0;
  const bool is_late = attempt.decider.accepted->ballot != state::kCommitBallot;
  if (is_late) {
    // The record of the outcome follows.
    context_.log.expedite_entry(attempt.record.header.deadline);
  }
  for (const SiteId participant : settlement.unacknowledged) {
    send_resolve(participant, make_resolve(attempt), is_late ? kMaxCriticality : 0);
  }
  schedule_retry(attempt, settlement);
}

void Settler::handle_resolved(SiteId participant, const site::Resolved& message) {
  for (const AttemptId& id : message.attempts) {
    Settlement* settlement = settlements_.find(id);
    if (settlement == nullptr || !contains_site(settlement->unacknowledged, participant)) {
      continue;
    }
    settlement->unacknowledged.erase(std::ranges::find(settlement->unacknowledged, participant));
    if (settlement->unacknowledged.empty()) {
      settlements_.erase(*settlement);
      forget_attempt(id);
    }
  }
}

bool Settler::answer_inquiry(SiteId inquirer, const AttemptId& id) {
  const HomeAttempt* attempt = context_.state.home_attempts.find(id);
  if (attempt != nullptr && attempt->decider.is_chosen) {
    const Settlement* settlement = settlements_.find(id);
    if (settlement != nullptr && contains_site(settlement->unacknowledged, inquirer)) {
      context_.send_recovery(inquirer, make_resolve(*attempt));
    }
  }
  return attempt != nullptr;
}

void Settler::schedule_retry(const HomeAttempt& attempt, Settlement& settlement) {
  const Duration interval =
      attempt.decider.is_chosen
          ? kOutcomeResendInterval
          : (3 * context_.router.get_round_trip(attempt.record.header.witnesses.back()) / 2) +
                (2 * context_.log.get_latency()) + 1ms;
  settlement.retry_at = context_.node.now.monotonic +
                        (interval * std::min(settlement.retry_count + 1, kMaxBackoffFactor));
  retries_.add_timer(settlement.retry_at, attempt.record.header.id);
}

void Settler::retry_settlement(const HomeAttempt& attempt, Settlement& settlement) {
  const state::AttemptHeader& header = attempt.record.header;
  state::SiteList sites;
  std::ranges::copy_if(attempt.decider.is_chosen ? settlement.unacknowledged : header.witnesses,
                       std::back_inserter(sites),
                       [&](SiteId site) { return context_.router.is_reachable(site); });
  ++settlement.retry_count;
  schedule_retry(attempt, settlement);
  for (const SiteId site : sites) {
    if (attempt.decider.is_chosen) {
      send_resolve(site, make_resolve(attempt), 0);
    } else if (settlement.stage == Stage::kRevoking && site == header.witnesses.back() &&
               attempt.decider.promised > state::kOverrideBallot) {
      send_join(attempt, settlement, site);
    } else if (settlement.stage == Stage::kRevoking) {
      send_revocation(attempt, site);
    } else if (settlement.stage == Stage::kRecovering &&
               (site != settlement.partner || sites.size() == 1)) {
      start_ballot(header, settlement, site);
      return;
    }
  }
}

void Settler::resend_to_site(SiteId site) {
  settlements_.visit_all([&](const Settlement& settlement) {
    const HomeAttempt* attempt =
        context_.state.home_attempts.find(decltype(settlements_)::get_key(settlement));
    if (contains_site(settlement.unacknowledged, site)) {
      send_resolve(site, make_resolve(*attempt), 0);
    } else if (attempt != nullptr && !attempt->decider.is_chosen &&
               settlement.stage != Stage::kLearned &&
               contains_site(attempt->record.header.witnesses, site)) {
      send_revocation(*attempt, site);
    }
  });
}

MonotonicTime Settler::poll() {
  const MonotonicTime now = context_.node.now.monotonic;
  start_revocations();
  retries_.run_due_timers(now, [&](const AttemptId& id) {
    if (Settlement* settlement = settlements_.find(id);
        settlement != nullptr && settlement->retry_at <= now) {
      retry_settlement(*context_.state.home_attempts.find(id), *settlement);
    }
  });
  if (now >= forget_at_) {
    context_.log.append_record(forgotten_);
    forgotten_.attempts.clear();
    forget_at_ = MonotonicTime::max();
  }
  return std::min(forget_at_, retries_.get_next_time());
}

}  // namespace firmdb::txn
