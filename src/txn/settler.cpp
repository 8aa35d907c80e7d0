#include "txn/settler.h"

#include "txn/failover_time.h"

namespace firmdb::txn {
namespace {

using namespace std::chrono_literals;
using state::AttemptId;
using state::BallotStep;
using state::HomeAttempt;

constexpr Duration kOutcomeResendInterval = 100ms;
constexpr Duration kForgetDelay = 4ms;
constexpr unsigned kMaxBackoffFactor = 10;

bool contains_site(const state::SiteList& sites, SiteId site) {
  return std::ranges::find(sites, site) != sites.end();
}

site::Resolve make_resolve(const HomeAttempt& attempt) {
  const state::AttemptHeader& header = attempt.record.header;
  return {{header.id, header.deadline, attempt.decider.get_commit_timestamp()}, true};
}

}  // namespace

// If the participant's leader fails before it logs `message`, its successor needs a round trip to
// inquire. Where that would end after kAnswerGrace, home sends `message` again unasked.
void Settler::schedule_repeat(SiteId participant, const site::Resolve& message) {
  if (participant == context_.get_site()) {
    return;
  }
  const ShardDelays shard(context_, participant);
  const Duration round_trip =
      context_.router.get_round_trip(participant) + shard.replica_round_trip;
  const Instant now = context_.node.now;
  const Duration max_delay = message.resolution.deadline + kAnswerGrace - now.wall -
                             context_.node.options.max_clock_error - (round_trip / 2) -
                             shard.write_time;
  if (shard.failover_time > Duration() &&
      shard.write_time + shard.failover_time + round_trip > max_delay) {
    repeats_.add_timer(now.monotonic + std::max(max_delay, shard.failover_time),
                       {participant, message});
  }
}

void Settler::send_repeat(const RepeatedResolution& repeat) {
  const Settlement* settlement = settlements_.find(repeat.message.resolution.attempt);
  if (!repeat.message.needs_acknowledgement ||
      (settlement != nullptr && contains_site(settlement->unacknowledged, repeat.participant))) {
    context_.router.send_message(repeat.participant, repeat.message,
                                 {kCompletionPriority, kAnswerGrace}, true);
  }
}

void Settler::drop_attempt(const state::AttemptHeader& header,
                           const state::SiteList& participants) {
  for (const SiteId participant : participants) {
    const site::Resolve message{{header.id, header.deadline}};
    context_.send_completion(participant, message);
    schedule_repeat(participant, message);
  }
  context_.log.append_record(state::ForgetRecord{{header.id}});
}

void Settler::append_step(const state::AttemptHeader& header, BallotStep step,
                          const state::DeciderState& input, SiteId partner) {
  context_.log.append_record(
      state::BallotRecord{{header.id, header.deadline, header.criticality, step, input}, partner});
}

void Settler::start_ballot(const state::AttemptHeader& header, const Settlement& settlement,
                           SiteId witness) {
  context_.node.metrics.increment(site::Counter::kHomeBallots);
  append_step(header, BallotStep::kStart, {settlement.highest_ballot}, witness);
}

void Settler::revoke_attempt(const state::AttemptHeader& header) {
  context_.node.metrics.increment(site::Counter::kRevocations);
  Settlement& settlement = settlements_.find_or_insert(header.id);
  settlement.is_revoking = true;
  if (settlement.rejecting_witness) {
    // That witness would reject kRevokeBallot too, one round trip later.
    start_ballot(header, settlement, *settlement.rejecting_witness);
    return;
  }
  append_step(header, BallotStep::kAccept, {.accepted = state::Acceptance{state::kRevokeBallot}},
              context_.get_site());
}

void Settler::forget_attempt(const AttemptId& id) {
  forgotten_.attempts.push_back(id);
  forget_at_ = std::min(forget_at_, context_.node.now.monotonic + kForgetDelay);
}

void Settler::send_ballot(const HomeAttempt& attempt, BallotStep step, SiteId witness) {
  const state::AttemptHeader& header = attempt.record.header;
  context_.send_completion(
      witness,
      site::BallotMessage{header.id, header.deadline, kMaxCriticality, step, attempt.decider},
      kMaxCriticality);
}

void Settler::send_outcome(const HomeAttempt& attempt, SiteId participant, Criticality urgency) {
  context_.send_completion(participant, make_resolve(attempt), urgency);
}

void Settler::on_ballot_logged(const state::BallotRecord& record) {
  const HomeAttempt& attempt = *context_.state.home_attempts.find(record.request.attempt);
  if (record.request.step == BallotStep::kStart) {
    send_ballot(attempt, BallotStep::kJoin, record.partner);
  } else if (attempt.decider.promised == state::kRevokeBallot) {
    for (const SiteId witness : attempt.record.header.witnesses) {
      send_ballot(attempt, BallotStep::kAccept, witness);
    }
  }
  schedule_retry(attempt, settlements_.find_or_insert(record.request.attempt));
}

void Settler::handle_report(SiteId witness, const site::BallotMessage& report) {
  const HomeAttempt* attempt = context_.state.home_attempts.find(report.attempt);
  if (attempt == nullptr || attempt->decider.is_chosen) {
    return;
  }
  const state::DeciderState& other = report.input;
  const state::Ballot own_ballot = attempt->decider.promised;
  if (other.is_chosen || (own_ballot != state::kCommitBallot && other.accepted &&
                          other.accepted->ballot == own_ballot)) {
    append_step(attempt->record.header, BallotStep::kLearn, other, witness);
    return;
  }
  Settlement& settlement = settlements_.find_or_insert(report.attempt);
  if (other.promised <= std::max(own_ballot, settlement.highest_ballot)) {
    return;
  }
  settlement.highest_ballot = other.promised;
  if (settlement.is_revoking) {
    start_ballot(attempt->record.header, settlement, witness);
  } else {
    settlement.rejecting_witness = witness;
  }
}

void Settler::on_attempt_chosen(const HomeAttempt& attempt) {
  Settlement& settlement = settlements_.find_or_insert(attempt.record.header.id);
  settlement.unacknowledged = attempt.record.participants;
  settlement.retry_count = 0;
  const bool is_late = attempt.decider.accepted->ballot != state::kCommitBallot;
  for (const SiteId participant : settlement.unacknowledged) {
    send_outcome(attempt, participant, is_late ? kMaxCriticality : 0);
    schedule_repeat(participant, make_resolve(attempt));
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
      send_outcome(*attempt, inquirer, kMaxCriticality);
    }
  }
  return attempt != nullptr;
}

void Settler::schedule_retry(const HomeAttempt& attempt, Settlement& settlement) {
  const Duration interval =
      attempt.decider.is_chosen
          ? kOutcomeResendInterval
          : context_.router.get_round_trip(attempt.record.header.witnesses.back()) +
                (3 * context_.log.get_latency()) + 4ms;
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
      send_outcome(attempt, site, 0);
    } else if (attempt.decider.promised == state::kRevokeBallot) {
      send_ballot(attempt, BallotStep::kAccept, site);
    } else if (attempt.decider.promised > state::kRevokeBallot &&
               site == sites[settlement.retry_count % sites.size()]) {
      start_ballot(header, settlement, site);
    }
  }
}

void Settler::resend_to_site(SiteId site) {
  settlements_.visit_all([&](const Settlement& settlement) {
    const HomeAttempt* attempt =
        context_.state.home_attempts.find(decltype(settlements_)::get_key(settlement));
    if (contains_site(settlement.unacknowledged, site)) {
      send_outcome(*attempt, site, 0);
    } else if (attempt != nullptr && !attempt->decider.is_chosen &&
               attempt->decider.promised == state::kRevokeBallot &&
               contains_site(attempt->record.header.witnesses, site)) {
      send_ballot(*attempt, BallotStep::kAccept, site);
    }
  });
}

MonotonicTime Settler::poll() {
  const MonotonicTime now = context_.node.now.monotonic;
  retries_.run_due_timers(now, [&](const AttemptId& id) {
    if (Settlement* settlement = settlements_.find(id);
        settlement != nullptr && settlement->retry_at <= now) {
      retry_settlement(*context_.state.home_attempts.find(id), *settlement);
    }
  });
  repeats_.run_due_timers(now, [&](const RepeatedResolution& repeat) { send_repeat(repeat); });
  if (now >= forget_at_) {
    context_.log.append_record(forgotten_);
    forgotten_.attempts.clear();
    forget_at_ = MonotonicTime::max();
  }
  return std::min({forget_at_, retries_.get_next_time(), repeats_.get_next_time()});
}

}  // namespace firmdb::txn
