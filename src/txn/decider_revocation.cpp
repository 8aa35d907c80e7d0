// Aborts slots that may have been proposed, in the ballots above 0. They can still end in commit.
#include "protocol/client_messages.h"
#include "txn/decider.h"

namespace firmdb::txn {
namespace {

using namespace std::chrono_literals;
using state::BallotStep;

constexpr state::DeciderState kRevoked{.accepted = state::Acceptance{state::kRevokeBallot}};

}  // namespace

void Decider::append_step(const OpenBlock& block, SlotMask slots, BallotStep step,
                          const state::DeciderState& input, ShardId partner) {
  const WallTime deadline = block.get_earliest_deadline(slots);
  port_.log.append_record(state::BallotRecord{
      {block.header.id, slots, deadline, block.header.criticality, step, input}, partner});
  port_.log.expedite_entry(deadline);
}

// A revocation and a new attempt would take two more round trips.
SlotMask Decider::query_witnesses(OpenBlock& block, SlotMask slots) {
  if (block.header.witnesses.empty()) {
    return 0;
  }
  const Duration query_time = port_.router.get_round_trip(block.header.witnesses.back()) + 2ms;
  const WallTime min_deadline = get_time() + query_time + estimate_reply_time(block);
  slots = state::select_slots(
      slots, [&](Slot slot) { return block.slots[slot].deadline >= min_deadline; });
  if (slots == 0) {
    return 0;
  }
  const MonotonicTime revoke_at = port_.node.now.monotonic + query_time;
  block.set_stage(slots, SlotStage::kUnrevoked);
  block.revocations.add_slots(slots, {.retry_at = revoke_at});
  arm_timer(block, revoke_at);
  const site::BallotMessage query{{block.header.id, slots, block.get_earliest_deadline(slots),
                                   kMaxCriticality, BallotStep::kLearn}};
  for (const ShardId witness : block.header.witnesses) {
    port_.send_completion(witness, query, kMaxCriticality);
  }
  return slots;
}

// Requires slots with the same logged state.
void Decider::revoke_slots(OpenBlock& block, SlotMask slots) {
  if (slots == 0) {
    return;
  }
  port_.node.metrics.increment(site::Counter::kRevocations, std::popcount(slots));
  const state::Ballot promised = get_logged_state(block, slots).promised;
  if (promised == state::kCommitBallot) {
    block.set_stage(slots, SlotStage::kUnrevoked);
  } else {
    block.set_stage(
        slots, promised == state::kRevokeBallot ? SlotStage::kRevoking : SlotStage::kRecovering);
  }
  block.revocations.add_slots(slots);
  new_revocations_.push_back({block.header.id, slots});
}

// This waits for the end of the poll, so that a queued or buffered acceptance can first cancel the
// promise or the revocation.
void Decider::start_revocations() {
  for (const auto& [id, slots] : std::exchange(new_revocations_, {})) {
    OpenBlock* block = find_block(id);
    if (block == nullptr) {
      continue;
    }
    if (block->header.witnesses.empty()) {
      // Invariant: without witnesses, only the leader that started an attempt can commit it.
      announce_outcome(*block, slots, kRevoked);
      learn_outcome(*block, slots, kRevoked, port_.get_shard());
      continue;
    }
    block->revocations.update_groups(slots, [&](SlotMask group, Revocation& revocation) {
      if (get_logged_state(*block, group).promised == state::kCommitBallot) {
        append_step(*block, group, BallotStep::kAccept, kRevoked, port_.get_shard());
      } else {
        send_first_revocations(*block, group, revocation);
      }
    });
    // An inherited block has no timer yet, and its deadlines may have passed.
    arm_timer(*block, report_unknown_outcomes(*block));
  }
}

void Decider::send_first_revocations(OpenBlock& block, SlotMask group, Revocation& revocation) {
  schedule_retry(block, revocation);
  if (revocation.partner) {
    // A recovery is under way, which a revocation would only keep the first witness from
    // completing.
    block.set_stage(group, SlotStage::kRecovering);
    return;
  }
  block.set_stage(group & block.get_slots(SlotStage::kUnrevoked), SlotStage::kRevoking);
  revocation.reply_due_at = port_.node.now.monotonic +
                            (5 * port_.router.get_round_trip(block.header.witnesses.front()) / 4) +
                            (2 * port_.log.get_latency()) + 1ms;
  for (const ShardId witness : block.header.witnesses) {
    send_revocation(block, group, witness);
  }
  if (block.is_in_stage(group, SlotStage::kRecovering)) {
    start_ballot(block, group, revocation, block.header.witnesses.back());
  }
}

// Invariant: a revocation follows a logged promise, so no later leader accepts commit. None is sent
// in SlotStage::kUnrevoked, which still accepts commit, or in SlotStage::kLearned, whose record may
// choose commit.
void Decider::send_revocation(const OpenBlock& block, SlotMask group, ShardId witness) {
  if (block.is_in_stage(group, SlotStage::kUnrevoked) ||
      get_logged_state(block, group).promised == state::kCommitBallot) {
    return;
  }
  const state::Acceptance abort{witness == block.header.witnesses.front() ? state::kOverrideBallot
                                                                          : state::kRevokeBallot};
  const site::BallotMessage message{{block.header.id,
                                     group,
                                     block.get_earliest_deadline(group),
                                     kMaxCriticality,
                                     BallotStep::kAccept,
                                     {.accepted = abort}}};
  port_.send_recovery(witness, message);
  // The proposal may have met a cut in only this direction, which the router notices later.
  port_.router.relay_message(witness, message);
}

void Decider::start_ballot(const OpenBlock& block, SlotMask group, Revocation& revocation,
                           ShardId witness) {
  port_.node.metrics.increment(site::Counter::kHomeBallots, std::popcount(group));
  revocation.partner = witness;
  append_step(block, group, BallotStep::kStart, {revocation.highest_ballot}, witness);
}

void Decider::send_join(OpenBlock& block, SlotMask group, Revocation& revocation, ShardId witness) {
  block.set_stage(group, SlotStage::kRecovering);
  port_.send_recovery(
      witness,
      site::BallotMessage{{block.header.id, group, block.get_earliest_deadline(group),
                           kMaxCriticality, BallotStep::kJoin, get_logged_state(block, group)}});
  // The next ballot invalidates this one, so it waits for at least two intervals.
  revocation.retry_count = std::max(revocation.retry_count, 1U);
  schedule_retry(block, revocation);
}

// A ballot that would invalidate the first witness's reply to the revocation waits for `retry_at`.
void Decider::on_ballot_logged(const state::BallotRecord& record, SlotMask slots) {
  OpenBlock& block = *find_block(record.request.block);
  block.revocations.update_groups(slots, [&](SlotMask group, Revocation& revocation) {
    if (record.request.step == BallotStep::kAccept) {
      new_revocations_.push_back({block.header.id, group});
    } else if (record.request.step == BallotStep::kStart &&
               (block.is_in_stage(group, SlotStage::kRecovering) || revocation.retry_count > 0)) {
      send_join(block, group, revocation, record.partner);
    }
  });
}

void Decider::handle_recovery_report(OpenBlock& block, SlotMask slots, ShardId witness,
                                     const state::DeciderState& other) {
  const ShardId second_witness = block.header.witnesses.back();
  if ((other.is_chosen && other.accepted) ||
      (witness == second_witness && other.has_accepted_abort())) {
    const SlotMask unproposed_slots = slots & block.get_unproposed_slots();
    announce_outcome(block, slots & ~unproposed_slots, other);
    learn_outcome(block, slots & ~unproposed_slots, other, witness);
    abort_slots(block, unproposed_slots);
    return;
  }
  // The first witness is recovering these, so only the second can accept.
  const bool can_reply = port_.router.has_heard_recently(second_witness);
  for (const Slot slot : state::SlotRange(slots & block.get_slots(SlotStage::kProposed))) {
    OpenBlock::SlotState& attempt = block.slots[slot];
    attempt.control_point =
        std::min(attempt.control_point,
                 can_reply ? attempt.proposed_at + estimate_reply_time(block) : get_time());
    arm_timer(block, port_.node.to_monotonic(attempt.control_point));
  }
  SlotMask learned_slots = 0;
  block.revocations.update_groups(slots, [&](SlotMask group, Revocation& revocation) {
    // Once the second witness has accepted commit in a recovery, home's own ballot would select it.
    const bool is_learned = block.is_in_stage(group, SlotStage::kUnrevoked)
                                ? other.accepted && other.accepted->commit &&
                                      other.accepted->ballot != state::kCommitBallot
                                : advance_revocation(block, group, revocation, witness, other);
    learned_slots |= is_learned ? group : 0;
  });
  learn_outcome(block, learned_slots, other, witness);
}

bool Decider::advance_revocation(OpenBlock& block, SlotMask group, Revocation& revocation,
                                 ShardId witness, const state::DeciderState& other) {
  const state::Ballot ballot = other.accepted.value_or(state::Acceptance()).ballot;
  const state::Ballot promised = get_logged_state(block, group).promised;
  if (ballot == state::kOverrideBallot && block.is_in_stage(group, SlotStage::kRevoking)) {
    return true;
  }
  if (ballot > state::kOverrideBallot && ballot == promised) {
    append_step(block, group, BallotStep::kLearn, other, witness);
  } else if (other.promised > std::max(promised, revocation.highest_ballot)) {
    revocation.highest_ballot = other.promised;
    block.set_stage(group, SlotStage::kRecovering);
    start_ballot(block, group, revocation, witness);
  } else if (witness == block.header.witnesses.back() && !revocation.partner) {
    // It has accepted commit in a ballot of the first witness, which has not replied to home.
    start_ballot(block, group, revocation, witness);
    schedule_join(block, group, revocation);
  }
  return false;
}

// Sending the ballot invalidates the first witness's reply to the revocation. It therefore waits
// until that reply is overdue, but not beyond the last time at which it can itself end in time.
void Decider::schedule_join(OpenBlock& block, SlotMask group, Revocation& revocation) {
  const ShardId witness = block.header.witnesses.back();
  const MonotonicTime now = port_.node.now.monotonic;
  const MonotonicTime answer_at = port_.node.to_monotonic(block.get_earliest_deadline(group) +
                                                          kAnswerGrace - protocol::kAnswerMargin);
  const Duration log_time = port_.log.get_latency();
  // `witness` has just reported, so a silent link means that its report was relayed.
  const Duration direct_round_trip = port_.router.get_round_trip(witness);
  const bool is_relayed = port_.router.get_silence(witness) > direct_round_trip / 2;
  const Duration round_trip = direct_round_trip * (is_relayed ? 2 : 1);
  const MonotonicTime latest_at = answer_at - round_trip - (2 * log_time);
  if (now + log_time <= latest_at) {
    // The quarter is a margin for jitter.
    revocation.retry_at = std::min(revocation.retry_at, latest_at - (round_trip / 4));
  } else if (is_relayed && now < answer_at) {
    // Only the first witness's reply can still be on time, and it is probably relayed too.
    revocation.retry_at = answer_at;
    revocation.retry_count = 0;
  }
  Duration release_time{};
  for (const Participant& participant : block.participants) {
    if ((participant.prepare.slots & group) != 0) {
      release_time = std::max(release_time, port_.router.get_round_trip(participant.shard) / 2);
    }
  }
  const MonotonicTime latest_for_release =
      latest_at - (round_trip / 4) - std::max(release_time - protocol::kAnswerMargin, Duration());
  if (now + log_time <= latest_for_release) {
    revocation.retry_at = std::min(revocation.retry_at, latest_for_release);
  } else if (now < revocation.reply_due_at &&
             port_.router.has_heard_recently(block.header.witnesses.front())) {
    // Unless the first witness has failed too, its reply ends the attempt a round trip sooner.
    revocation.retry_at = std::max(revocation.retry_at, revocation.reply_due_at);
  }
  arm_timer(block, revocation.retry_at);
}

void Decider::schedule_retry(OpenBlock& block, Revocation& revocation) {
  const Duration interval = (3 * port_.router.get_round_trip(block.header.witnesses.back()) / 2) +
                            (2 * port_.log.get_latency()) + 1ms;
  revocation.retry_at = port_.node.now.monotonic +
                        (interval * std::min(revocation.retry_count + 1, kMaxBackoffFactor));
  arm_timer(block, revocation.retry_at);
}

void Decider::retry_revocation(OpenBlock& block, SlotMask group, Revocation& revocation) {
  if (block.is_in_stage(group, SlotStage::kUnrevoked)) {
    // No witness has answered query_witnesses() with an acceptance.
    revocation.retry_at = MonotonicTime::max();
    revoke_slots(block, group);
    return;
  }
  const state::ShardList& witnesses = block.header.witnesses;
  state::ShardList shards;
  std::ranges::copy_if(witnesses, std::back_inserter(shards),
                       [&](ShardId shard) { return port_.router.is_reachable(shard); });
  if (shards.empty()) {
    // A relay may still reach one.
    shards = witnesses;
  }
  ++revocation.retry_count;
  schedule_retry(block, revocation);
  for (const ShardId shard : shards) {
    const bool is_revoking = block.is_in_stage(group, SlotStage::kRevoking);
    if (is_revoking && shard == witnesses.back() &&
        get_logged_state(block, group).promised > state::kOverrideBallot) {
      send_join(block, group, revocation, shard);
    } else if (is_revoking) {
      send_revocation(block, group, shard);
    } else if (shard != revocation.partner || shards.size() == 1) {
      start_ballot(block, group, revocation, shard);
      return;
    }
  }
}

// A client reports the unknown outcome of its own transaction.
MonotonicTime Decider::report_unknown_outcomes(OpenBlock& block) {
  const SlotMask slots = block.get_slots(SlotStage::kUnrevoked, SlotStage::kRecovering) &
                         ~block.from_clients & ~block.reported_as_unknown;
  if (slots == 0) {
    return MonotonicTime::max();
  }
  // A witness that is heard may still answer. The rest of kAnswerGrace is for the log and the
  // stream.
  const bool is_answer_likely = std::ranges::any_of(block.header.witnesses, [&](ShardId witness) {
    return port_.router.has_heard_recently(witness);
  });
  const Duration delay = is_answer_likely ? kAnswerGrace / 2 : Duration();
  const SlotMask due_slots = state::select_slots(
      slots, [&](Slot slot) { return block.slots[slot].deadline + delay <= get_time(); });
  if (due_slots != 0) {
    block.reported_as_unknown |= due_slots;
    port_.log.append_record(state::UnknownOutcomeRecord{block.header.id, due_slots, get_time()});
    port_.log.expedite_entry(block.get_earliest_deadline(due_slots));
  }
  if (due_slots == slots) {
    return MonotonicTime::max();
  }
  const WallTime deadline = block.get_earliest_deadline(slots & ~due_slots);
  return port_.node.to_monotonic(deadline > get_time() ? deadline : deadline + delay);
}

}  // namespace firmdb::txn
