// Proposes commit in ballot 0, and accepts it last.
#include "base/assert.h"
#include "txn/commit_timing.h"
#include "txn/decider.h"

namespace firmdb::txn {

Duration Decider::estimate_reply_time(const OpenBlock& block) const {
  return delays_.get_decider_delays(block.header.witnesses).present_decide_time;
}

void Decider::plan_revocation(OpenBlock& block, Slot slot) const {
  OpenBlock::SlotState& attempt = block.slots[slot];
  const DeciderDelays& deciders = delays_.get_decider_delays(block.header.witnesses);
  const Duration reply_time = deciders.present_decide_time;
  const WallTime overdue_at = get_time() + (3 * reply_time / 2);
  Duration round_trip{};
  for (const Participant& participant : block.participants) {
    if ((participant.prepare.slots & state::to_mask(slot)) != 0) {
      round_trip =
          std::max(round_trip, delays_.get_participant_delays(participant.shard).min_round_trip);
    }
  }
  const CommitTiming timing = estimate_timing(deciders, round_trip);
  // The promise is logged first, but not while a reply can still be on time.
  const auto find_promise_time = [&](Duration lead) {
    return std::max(attempt.deadline - lead - port_.log.get_latency(), get_time() + reply_time);
  };
  attempt.control_point =
      std::min({std::max(overdue_at, attempt.deadline - attempt.recovery_lead),
                find_promise_time(timing.revocation_lead),
                attempt.deadline - std::max(timing.revocation_lead, Duration())});
  attempt.relayed_revocation_at =
      port_.node.to_monotonic(find_promise_time(timing.relayed_revocation_lead));
}

bool Decider::is_revocation_due(const OpenBlock& block, Slot slot) const {
  const OpenBlock::SlotState& attempt = block.slots[slot];
  return attempt.control_point <= get_time() ||
         (attempt.relayed_revocation_at <= port_.node.now.monotonic &&
          std::ranges::all_of(block.header.witnesses, [&](ShardId shard) {
            return port_.router.needs_relay(shard, true);
          }));
}

void Decider::propose_ready_slots(OpenBlock& block) {
  // Invariant: every later leader knows of an attempt that may have been proposed.
  if (!block.is_logged) {
    return;
  }
  block.propose_at = MonotonicTime::max();
  abort_slots(block, state::select_slots(block.get_slots(SlotStage::kReady), [&](Slot slot) {
                return get_time() > block.slots[slot].control_point;
              }));
  const SlotMask slots = block.get_slots(SlotStage::kReady);
  if (slots == 0) {
    return;
  }
  // An attempt that is not validated may commit at any later timestamp, so these share one.
  Timestamp timestamp{};
  for (const Slot slot : state::SlotRange(slots)) {
    timestamp = std::max(timestamp, block.slots[slot].timestamp);
    block.slots[slot].proposed_at = get_time();
  }
  for (const Slot slot : state::SlotRange(slots & ~block.needing_validation)) {
    block.slots[slot].timestamp = std::min(timestamp, block.slots[slot].max_timestamp);
  }
  block.set_stage(slots, SlotStage::kProposed);
  const state::ShardList& witnesses = block.header.witnesses;
  if (witnesses.empty()) {
    accept_commit(block, slots);
    return;
  }
  WallTime revocation_time = WallTime::max();
  for (const Slot slot : state::SlotRange(slots)) {
    plan_revocation(block, slot);
    arm_timer(block, block.slots[slot].relayed_revocation_at);
    revocation_time = std::min(revocation_time, block.slots[slot].control_point);
  }
  // One acceptance is enough, so with time to spare the second witness is asked only if the first
  // is late.
  const Duration reply_time = estimate_reply_time(block);
  const Duration spare_time =
      (4 * reply_time) + (3 * port_.router.get_round_trip(witnesses.back()));
  const bool has_spare_time = !port_.node.policy.is_top(block.header.criticality) &&
                              get_time() + spare_time < block.get_earliest_deadline(slots) &&
                              get_time() + (3 * reply_time) < revocation_time;
  const MonotonicTime resend_at =
      port_.node.now.monotonic + (has_spare_time ? 2 * reply_time : kResendInterval);
  for (const Slot slot : state::SlotRange(slots)) {
    block.slots[slot].resend_at = resend_at;
  }
  for (std::size_t index = 0; index < witnesses.size(); ++index) {
    if (!has_spare_time || index == block.header.id.sequence % 2) {
      send_proposals(block, slots, witnesses[index]);
    }
  }
  arm_timer(block, std::min(resend_at, port_.node.to_monotonic(revocation_time)));
}

void Decider::send_proposals(const OpenBlock& block, SlotMask slots, ShardId witness) {
  for (SlotMask group = 0; (slots &= ~group) != 0;) {
    group = block.select_by_timestamp(slots);
    const OpenBlock::SlotState& first = block.slots[state::get_first_slot(group)];
    const state::Acceptance commit{state::kCommitBallot, {{first.timestamp, first.proposed_at}}};
    site::BallotMessage proposal{{block.header.id,
                                  group,
                                  block.get_earliest_deadline(group),
                                  block.header.criticality,
                                  state::BallotStep::kAccept,
                                  {.accepted = commit}}};
    WallTime recovery_time = WallTime::max();
    for (const Slot slot : state::SlotRange(group)) {
      const OpenBlock::SlotState& attempt = block.slots[slot];
      proposal.deadline_offsets.push_back(attempt.deadline - proposal.request.deadline);
      recovery_time = std::min(recovery_time, attempt.deadline - attempt.recovery_lead);
    }
    // Near the recovery time, the witness's next leader could not get the proposal in time.
    port_.send_completion(witness, proposal, block.header.criticality,
                          port_.router.is_deadline_near(witness, recovery_time));
  }
}

void Decider::handle_report(ShardId witness, const state::BallotRequest& report) {
  OpenBlock* block = find_block(report.block);
  if (block == nullptr || !block->is_sealed ||
      std::ranges::count(block->header.witnesses, witness) == 0) {
    return;
  }
  const state::DeciderState& other = report.input;
  SlotMask slots = report.slots & block->get_slots(SlotStage::kVoting, SlotStage::kRecovering);
  // Invariant (P2, P3): no leader of home accepts ballot 0 after the deadline, when a reading may
  // have expired.
  const SlotMask timely_slots = state::select_slots(
      slots, [&](Slot slot) { return get_time() <= block->slots[slot].deadline; });
  // Invariant: once a witness has accepted commit in any ballot, only home can bring about abort.
  if (other.accepted && other.accepted->commit) {
    if (const SlotMask accepted = timely_slots & block->get_slots(SlotStage::kProposed);
        accepted != 0) {
      accept_commit(*block, accepted);
      slots &= ~accepted;
    }
    // It cancels a revocation that has not been sent.
    if (const SlotMask unrevoked = timely_slots & block->get_slots(SlotStage::kUnrevoked);
        unrevoked != 0 && !other.is_chosen) {
      state::DeciderState proof = other;
      proof.accepted->commit->decided_at = get_time();
      learn_outcome(*block, unrevoked, proof, witness);
      slots &= ~unrevoked;
    }
  }
  if (slots != 0 && (other.promised != state::kCommitBallot || other.is_chosen)) {
    handle_recovery_report(*block, slots, witness, other);
  }
}

void Decider::accept_commit(OpenBlock& block, SlotMask slots) {
  // Invariant: home accepts ballot 0 only for a slot that it has proposed and not revoked.
  FIRMDB_ASSERT((slots & ~block.get_slots(SlotStage::kProposed)) == 0);
  block.set_stage(slots, SlotStage::kLearned);
  for (SlotMask group = 0; (slots &= ~group) != 0;) {
    group = block.select_by_timestamp(slots);
    state::CommitRecord record{
        block.header.id, group, {block.slots[state::get_first_slot(group)].timestamp, get_time()}};
    for (const Slot slot : state::SlotRange(group)) {
      record.voted_at = std::max(record.voted_at, block.slots[slot].voted_at);
      record.proposed_at = std::max(record.proposed_at, block.slots[slot].proposed_at);
    }
    const site::LogWriter::AtomicGroup atomic_group(port_.log);
    port_.log.append_record(record);
    port_.log.expedite_top_class(block.header.criticality);
    for (const Slot slot : state::SlotRange(group & block.with_children)) {
      listener_.on_commit_appended(*block.slots[slot].owner);
    }
  }
}

}  // namespace firmdb::txn
