#include "participant/witness.h"

#include "protocol/client_messages.h"

namespace firmdb::participant {
namespace {

using namespace std::chrono_literals;
using state::BallotStep;
using state::BlockSlots;
using state::DeciderState;
using state::SlotMask;

/// A participant that still needs the outcome after this time asks again.
constexpr Duration kRecoveryLifetime = 2s;
constexpr unsigned kMaxBackoffFactor = 8;

/// True if `reply` accepts the open ballot of `own`, which an earlier leader may have started.
bool completes_ballot(const DeciderState& reply, const DeciderState& own) {
  return !own.is_chosen && reply.accepted && state::is_witness_ballot(reply.accepted->ballot) &&
         reply.accepted->ballot == own.promised;
}

}  // namespace

template <typename Updater>
void Witness::update_recoveries(const BlockSlots& slots, Updater update) {
  const auto entry = recoveries_.find(slots.block);
  if (entry == recoveries_.end()) {
    return;
  }
  SlotMask ended_slots = 0;
  entry->second.update_groups(slots.slots, [&](SlotMask group, Recovery& recovery) {
    ended_slots |= update(BlockSlots{slots.block, group}, recovery) ? group : 0;
  });
  entry->second.remove_slots(ended_slots);
  if (entry->second.groups.empty()) {
    recoveries_.erase(entry);
  }
}

state::BlockBallots::List Witness::list_states(const BlockSlots& slots) const {
  const state::WitnessedBlock* block = blocks_.find(slots.block);
  return block != nullptr ? block->ballots.list_groups(slots.slots)
                          : state::BlockBallots().list_groups(slots.slots);
}

void Witness::append_step(const state::BallotRecord& record) {
  if (record.request.slots != 0) {
    port_.log.append_record(record);
    port_.log.expedite_entry(record.request.deadline);
    port_.log.expedite_top_class(record.request.criticality);
  }
}

void Witness::handle_ballot(ShardId sender, const site::BallotMessage& message) {
  if (message.request.is_commit_proposal()) {
    accept_proposal(sender, message);
    return;
  }
  if (sender == message.request.block.home && message.request.step == BallotStep::kLearn) {
    if (message.request.input.is_chosen) {
      adopt_commit(message.request);
    } else {
      answer_query(message.request);
    }
    return;
  }
  state::BallotRecord record{message.request, sender};
  if (record.request.step == BallotStep::kLearn) {
    record.request.slots = observe_reply(sender, record.request);
  } else if (record.request.step == BallotStep::kAccept && sender == record.request.block.home) {
    record.request.slots &= ~defer_revocation(record.request);
  }
  append_step(record);
}

// Invariant (P2): no slot's commit is accepted after its deadline.
void Witness::accept_proposal(ShardId sender, const site::BallotMessage& proposal) {
  state::BallotRecord record{proposal.request, sender};
  state::BallotRequest& request = record.request;
  std::optional<state::CommitValue>& commit = request.input.accepted->commit;
  if (!commit || std::ssize(proposal.deadline_offsets) != std::popcount(request.slots) ||
      !port_.node.is_plausible_deadline(request.deadline)) {
    return;
  }
  const WallTime now = port_.node.steps.to_sender_time(port_.node.now.wall, commit->decided_at);
  const Duration* offset = proposal.deadline_offsets.begin();
  request.slots = state::select_slots(
      request.slots, [&](state::Slot) { return *offset++ > now - request.deadline; });
  commit->decided_at = std::max(commit->decided_at, now);
  append_step(record);
  if (recoveries_.contains(request.block)) {
    // The recovery waits for this record, and home revokes the proposal if the reply is late.
    port_.log.expedite_entry(WallTime::min());
  }
}

SlotMask Witness::observe_reply(ShardId sender, const state::BallotRequest& reply) {
  SlotMask useful_slots = 0;
  update_recoveries({reply.block, reply.slots}, [&](const BlockSlots& slots, Recovery& recovery) {
    if (recovery.partner == sender) {
      recovery.highest_ballot = std::max(recovery.highest_ballot, reply.input.promised);
      useful_slots |= slots.slots;
    }
    return false;
  });
  for (const auto& [slots, decider] : list_states({reply.block, reply.slots})) {
    useful_slots |= completes_ballot(reply.input, decider) ? slots : 0;
  }
  return useful_slots;
}

MonotonicTime Witness::find_deferral_end(ShardId home, const Recovery& recovery) const {
  const Duration home_round_trip = port_.router.get_round_trip(home);
  const Duration log_time = port_.log.get_latency();
  const MonotonicTime limit = port_.node.to_monotonic(recovery.deadline + kAnswerGrace);
  if (port_.node.now.monotonic + home_round_trip + (2 * log_time) > limit) {
    // Only the partner's reply can still end the attempt in time.
    return recovery.reply_due_at;
  }
  // The acceptance must reach home in time for its messages to the participants, and before the
  // ballot that home would run with the partner instead.
  Duration remaining_time = 5 * port_.router.get_round_trip(*recovery.partner) / 4;
  for (const ShardId requester : recovery.requesters) {
    remaining_time =
        std::max(remaining_time, (home_round_trip + port_.router.get_round_trip(requester)) / 2);
  }
  return std::min(recovery.reply_due_at,
                  limit - protocol::kAnswerMargin - (2 * port_.node.options.max_clock_error) -
                      (home_round_trip / 2) - remaining_time - (3 * log_time));
}

// Accepting the revocation discards the partner's reply, and the participants then need another
// round trip.
SlotMask Witness::defer_revocation(const state::BallotRequest& revocation) {
  SlotMask deferred_slots = 0;
  const BlockSlots revoked_slots{revocation.block, revocation.slots};
  update_recoveries(revoked_slots, [&](const BlockSlots& slots, Recovery& recovery) {
    if (!recovery.partner || !port_.router.has_heard_recently(*recovery.partner)) {
      return false;
    }
    recovery.reply_due_at = find_deferral_end(slots.block.home, recovery);
    if (port_.node.now.monotonic < recovery.reply_due_at) {
      recovery.deferred_revocation = revocation.input;
      deferred_slots |= slots.slots;
      timers_.add_timer(recovery.reply_due_at, slots.block);
    }
    return false;
  });
  return deferred_slots;
}

void Witness::handle_recover(ShardId sender, const site::Recover& request) {
  const state::BlockHeader& header = request.header;
  const ShardId own_shard = port_.get_shard();
  if (header.witnesses.size() != 2 || std::ranges::count(header.witnesses, own_shard) != 1 ||
      header.id.home == own_shard) {
    return;
  }
  if (watermarks_.is_closed(header.id)) {
    // Invariant: a participant that lacks the outcome of a closed block's slot holds an abort.
    port_.send_recovery(sender, site::Resolve{{header.id, request.slots}, request.deadline});
    return;
  }
  for (const auto& group : list_states({header.id, request.slots})) {
    state::SlotGroups<Recovery>& recoveries = recoveries_[header.id];
    if ((group.slots & ~recoveries.get_slots()) != 0) {
      recoveries.add_slots(group.slots, start_recovery(request, group.value));
    }
    update_recoveries({header.id, group.slots}, [&](const BlockSlots& slots, Recovery& recovery) {
      if (std::ranges::count(recovery.requesters, sender) == 0) {
        recovery.requesters.push_back(sender);
      }
      if (recovery.commit_timestamp) {
        forward_commit(slots, recovery);
      } else if (finish_recovery(slots, recovery, group.value)) {
        return true;
      }
      if (recovery.partner && port_.node.now.monotonic >= recovery.next_ballot_at) {
        run_ballot(slots, recovery);
      }
      return false;
    });
  }
}

Witness::Recovery Witness::make_recovery(const state::BlockId& block, WallTime deadline) {
  const MonotonicTime expires_at = port_.node.now.monotonic + kRecoveryLifetime;
  timers_.add_timer(expires_at, block);
  return {.deadline = deadline, .expires_at = expires_at};
}

Witness::Recovery Witness::start_recovery(const site::Recover& request,
                                          const DeciderState& decider) {
  const state::BlockHeader& header = request.header;
  const Instant now = port_.node.now;
  Recovery recovery = make_recovery(header.id, request.deadline);
  if (header.witnesses.front() != port_.get_shard()) {
    return recovery;
  }
  recovery.partner = header.witnesses.back();
  const ShardId home = header.id.home;
  if (decider.promised != state::kCommitBallot || !port_.router.has_heard_recently(home) ||
      !port_.node.is_plausible_deadline(request.recovery_time)) {
    return recovery;
  }
  // A ballot now would reject a proposal that home sends at its control point. If none arrives, the
  // outcome is abort, which the second witness announces a round trip sooner than a commit. An
  // earlier proposal can wait as long as that one would, and home usually decides meanwhile.
  const Duration proposal_time =
      decider.accepted ? (port_.router.get_min_round_trip(home) / 2) + port_.log.get_base_latency()
                       : (port_.router.get_round_trip(home) / 2) + port_.log.get_latency() +
                             port_.node.options.max_clock_error;
  if (!decider.accepted || !port_.router.needs_relay(home, true)) {
    recovery.is_awaiting_home = true;
    recovery.next_ballot_at =
        now.monotonic + proposal_time - std::max(now.wall - request.recovery_time, Duration());
    timers_.add_timer(recovery.next_ballot_at, header.id);
  }
  return recovery;
}

// This repeats a reply that went to an earlier leader of home.
void Witness::answer_query(const state::BallotRequest& query) {
  for (const auto& [slots, decider] : list_states({query.block, query.slots})) {
    if (decider.accepted && decider.accepted->commit) {
      const site::BallotMessage reply{
          {query.block, slots, query.deadline, kMaxCriticality, BallotStep::kLearn, decider}};
      port_.send_completion(query.block.home, reply, kMaxCriticality);
    }
  }
}

// Invariant: home reports only a commit that it has logged as chosen, so no record is needed here.
void Witness::adopt_commit(const state::BallotRequest& outcome) {
  const DeciderState& proof = outcome.input;
  if (!proof.accepted || !proof.accepted->commit || outcome.slots == 0) {
    return;
  }
  state::SlotGroups<Recovery>& recoveries = recoveries_[outcome.block];
  if ((outcome.slots & ~recoveries.get_slots()) != 0) {
    recoveries.add_slots(outcome.slots, make_recovery(outcome.block, outcome.deadline));
  }
  update_recoveries({outcome.block, outcome.slots},
                    [&](const BlockSlots& slots, Recovery& recovery) {
                      recovery = {.deadline = recovery.deadline,
                                  .requesters = std::move(recovery.requesters),
                                  .expires_at = recovery.expires_at,
                                  .commit_timestamp = proof.get_commit_timestamp()};
                      forward_commit(slots, recovery);
                      return false;
                    });
}

// The requests have usually crossed home's own message, so this one is not hedged.
void Witness::forward_commit(const BlockSlots& slots, Recovery& recovery) {
  for (const ShardId requester : std::exchange(recovery.requesters, {})) {
    port_.send_completion(
        requester,
        site::Resolve{{slots.block, slots.slots, recovery.commit_timestamp}, recovery.deadline});
  }
}

void Witness::run_ballot(const BlockSlots& slots, Recovery& recovery) {
  recovery.is_awaiting_home = false;
  const Duration ballot_time =
      port_.router.get_round_trip(*recovery.partner) + (3 * port_.log.get_latency()) + 2ms;
  recovery.ballot_count = std::min(recovery.ballot_count + 1, kMaxBackoffFactor);
  recovery.next_ballot_at = port_.node.now.monotonic + (ballot_time * (recovery.ballot_count + 1));
  // Invariant: a ballot's message carries each slot's own logged state.
  for (auto [group, decider] : list_states(slots)) {
    // An unanswered ballot is repeated, not raised: a new one would preempt the ballot of home,
    // which is the only one that can finish while the partner is silent.
    if (decider.promised >= recovery.highest_ballot &&
        (state::is_witness_ballot(decider.promised) ||
         decider.promised == state::kOverrideBallot)) {
      send_ballot({slots.block, group}, recovery, decider);
      continue;
    }
    if (!std::exchange(recovery.is_starting, true)) {
      port_.node.metrics.increment(site::Counter::kWitnessBallots, std::popcount(slots.slots));
      append_step({{slots.block,
                    slots.slots,
                    recovery.deadline,
                    kMaxCriticality,
                    BallotStep::kStart,
                    {recovery.highest_ballot}},
                   *recovery.partner});
    }
    if (decider.promised == state::kCommitBallot && decider.accepted) {
      // Invariant: the promise of kRecoveryBallot excludes only ballot 0, which is already
      // accepted.
      decider.promised = state::kRecoveryBallot;
      send_ballot({slots.block, group}, recovery, decider);
    }
  }
}

// Home's revocation has its value, so the partner can accept it without a first phase.
void Witness::send_ballot(const BlockSlots& slots, Recovery& recovery,
                          const DeciderState& decider) {
  const BallotStep step =
      decider.promised == state::kOverrideBallot ? BallotStep::kAccept : BallotStep::kJoin;
  if (recovery.sent_ballot == 0 && decider.promised == state::kRecoveryBallot && decider.accepted) {
    // This is the interval of home's retries too.
    recovery.reply_due_at = port_.node.now.monotonic +
                            (3 * port_.router.get_round_trip(*recovery.partner) / 2) +
                            (2 * port_.log.get_latency()) + 1ms;
  }
  recovery.sent_ballot = decider.promised;
  port_.send_recovery(*recovery.partner,
                      site::BallotMessage{{slots.block, slots.slots, recovery.deadline,
                                           kMaxCriticality, step, decider}});
}

void Witness::resend_to_shard(ShardId shard) {
  // The copies of a recovery's result for home's followers are limited, and a new leader without
  // one would first log a promise and then need a round trip.
  if (const auto ids = blocks_.get_keys().find(shard); ids != blocks_.get_keys().end()) {
    for (const state::BlockId& id : ids->second) {
      for (const auto& [slots, decider] : list_states({id, state::kAllSlots})) {
        if (decider.is_chosen || decider.has_accepted_abort()) {
          report_to_home({id, slots}, port_.node.now.wall, decider);
        }
      }
    }
  }
  for (auto& [id, recoveries] : recoveries_) {
    for (auto& [slots, recovery] : recoveries.groups) {
      if (recovery.partner == shard && !recovery.is_awaiting_home) {
        run_ballot({id, slots}, recovery);
      }
    }
  }
}

void Witness::report_to_home(const BlockSlots& slots, WallTime deadline,
                             const DeciderState& decider) {
  port_.send_recovery(slots.block.home,
                      site::BallotMessage{{slots.block, slots.slots, deadline, kMaxCriticality,
                                           BallotStep::kLearn, decider}});
}

bool Witness::finish_recovery(const BlockSlots& slots, const Recovery& recovery,
                              const DeciderState& decider) {
  if (!(recovery.partner ? decider.is_chosen : decider.has_accepted_abort())) {
    return false;
  }
  for (const ShardId requester : recovery.requesters) {
    port_.send_recovery(requester,
                        site::Resolve{{slots.block, slots.slots, decider.get_commit_timestamp()},
                                      recovery.deadline});
  }
  report_to_home(slots, recovery.deadline, decider);
  return true;
}

void Witness::resume_ballot(const state::BallotRecord& record) {
  if (watermarks_.is_closed(record.request.block)) {
    return;
  }
  for (const auto& [slots, decider] : list_states({record.request.block, record.request.slots})) {
    on_ballot_logged(record, slots, decider);
  }
}

// Invariant: a reply leaves only after its step is logged.
void Witness::on_ballot_logged(const state::BallotRecord& record, SlotMask slots,
                               const DeciderState& decider) {
  const state::BallotRequest& request = record.request;
  if (request.step == BallotStep::kAccept || request.step == BallotStep::kJoin) {
    // With the reply, home's next leader can commit without a round trip.
    const bool is_for_all_replicas =
        decider.promised != state::kCommitBallot ||
        port_.router.is_deadline_near(record.partner,
                                      request.deadline - port_.node.local_failover_time -
                                          port_.router.get_round_trip(record.partner));
    const site::BallotMessage reply{
        {request.block, slots, request.deadline, request.criticality, BallotStep::kLearn, decider}};
    port_.send_completion(record.partner, reply, request.criticality, is_for_all_replicas);
    // Home revokes a proposal for lack of a reply, so this direction of the link may be cut.
    if (record.partner == request.block.home && !request.is_commit_proposal() &&
        port_.router.consume_relay_budget()) {
      port_.router.relay_message(record.partner, reply);
    }
  }
  if (request.step == BallotStep::kJoin && record.partner != request.block.home &&
      !decider.has_accepted_abort()) {
    // If the first witness fails now, home needs a ballot of its own, and no revocation.
    report_to_home({request.block, slots}, request.deadline, decider);
  }
  update_recoveries({request.block, slots}, [&](const BlockSlots& group, Recovery& recovery) {
    if (finish_recovery(group, recovery, decider)) {
      return true;
    }
    if (recovery.is_awaiting_home) {
      run_ballot(group, recovery);
    } else if (recovery.partner) {
      const bool has_started = request.step == BallotStep::kStart;
      recovery.is_starting = recovery.is_starting && !has_started;
      if ((has_started || decider.promised == state::kOverrideBallot) &&
          decider.promised > recovery.sent_ballot) {
        send_ballot(group, recovery, decider);
      }
    }
    return false;
  });
}

MonotonicTime Witness::poll() {
  const MonotonicTime now = port_.node.now.monotonic;
  timers_.run_due_timers(now, [&](const state::BlockId& id) {
    update_recoveries({id, state::kAllSlots}, [&](const BlockSlots& slots, Recovery& recovery) {
      if (recovery.is_awaiting_home && recovery.next_ballot_at <= now) {
        run_ballot(slots, recovery);
      }
      if (recovery.deferred_revocation && recovery.reply_due_at <= now) {
        append_step({{id, slots.slots, recovery.deadline, kMaxCriticality, BallotStep::kAccept,
                      *recovery.deferred_revocation},
                     id.home});
        recovery.deferred_revocation.reset();
      }
      return recovery.expires_at <= now;
    });
  });
  return timers_.get_next_time();
}

}  // namespace firmdb::participant
