#include "participant/voter.h"

#include "participant/speculated_cells.h"

namespace firmdb::participant {
namespace {

constexpr Duration kAcknowledgementDelay = std::chrono::milliseconds(16);

}  // namespace

Voter::Voter(const Dependencies& dependencies)
    : port_(dependencies.port),
      votes_(dependencies.votes),
      watermarks_(dependencies.watermarks),
      fences_(dependencies.fences),
      intents_(dependencies.intents),
      checker_(dependencies.checker),
      conflicts_(dependencies.conflicts) {}

void Voter::handle_prepare(site::Prepare request,
                           const std::optional<site::LockedTimestamp>& locked) {
  const state::BlockHeader& header = request.header;
  if (header.id.home == port_.get_shard()) {
    // Its attempts have just had their turn in the queue.
    serve_prepare(std::move(request), PastWait::kNone, locked);
  } else if (conflicts_.has_capacity(header.criticality)) {
    const Criticality criticality = header.criticality;
    const WallTime deadline = request.deadline;
    conflicts_.push_task(criticality, deadline,
                         [this, request = std::move(request), locked]() mutable {
                           serve_prepare(std::move(request), PastWait::kNone, locked);
                         });
  } else {
    for (const Slot slot : state::SlotRange(request.slots)) {
      conflicts_.reject_attempt({header.id, slot}, Cause::kOverload, header.criticality);
    }
  }
}

// Invariant (P1): a slot gets at most one yes vote, and none after its outcome.
SlotMask Voter::skip_known_slots(const site::Prepare& request) {
  const BlockId& id = request.header.id;
  SlotMask known_slots = watermarks_.is_closed(id) ? state::kAllSlots : 0;
  if (const state::VotedBlock* block = votes_.get_map().find(id)) {
    known_slots |= block->resolved;
    for (const state::LoggedVote& logged : block->votes) {
      if (const SlotMask slots = logged.vote.yes_slots & request.slots & ~block->resolved;
          slots != 0) {
        port_.send_completion(
            id.home, site::YesVote{id, slots, logged.vote.promised_slots, logged.vote.proposal},
            request.header.criticality);
      }
    }
  }
  if (const IntentIndex::Block* block = intents_.get_blocks().find(id)) {
    known_slots |= block->resolving_slots;
    for (const std::unique_ptr<PreparedVote>& vote : block->votes) {
      known_slots |= vote->logged.yes_slots;
    }
  }
  return known_slots;
}

SlotMask Voter::delay_bulk_slots(PreparedVote& vote, SlotMask slots,
                                 const std::optional<site::LockedTimestamp>& locked) {
  return state::select_slots(slots, [&](Slot slot) {
    const PreparedAttempt& attempt = vote.get_attempt(slot);
    const bool is_delayed = pacer_.should_delay_vote(attempt);
    if (is_delayed) {
      pacer_.delay_vote(attempt, make_retry_task(attempt, PastWait::kBacklog, locked));
    }
    return is_delayed;
  });
}

void Voter::serve_prepare(site::Prepare request, PastWait past_wait,
                          const std::optional<site::LockedTimestamp>& locked) {
  SlotMask open_slots = request.slots & ~skip_known_slots(request);
  if (open_slots == 0) {
    return;
  }
  std::unique_ptr<PreparedVote> vote =
      PreparedVote::decode_vote({.header = std::move(request.header),
                                 .slots = request.slots,
                                 .work = std::move(request.work)});
  if (vote == nullptr) {
    port_.node.metrics.increment(site::Counter::kMalformedMessages);
    return;
  }
  vote->participants = request.participants;
  port_.log.observe_timestamp(request.clock);
  for (const Slot slot : state::SlotRange(open_slots & request.predicted_slots)) {
    vote->get_attempt(slot).is_predicted = true;
  }
  if (past_wait == PastWait::kNone && vote->intents.size() > state::kMaxSlotCount) [[unlikely]] {
    open_slots &= ~delay_bulk_slots(*vote, open_slots, locked);
    if (open_slots == 0) {
      return;
    }
  }
  intents_.resolve_rows(*vote);
  state::BasicVote<Bytes>& logged = vote->logged;
  port_.node.charge_writes(vote->intents.size(), logged.work.size());
  raise_fences(*vote, open_slots);
  const Timestamp snapshot = port_.log.assign_timestamp();
  logged.proposal = port_.log.assign_timestamp();
  if (locked && conflicts_.try_convert_locks(*locked, vote->intents)) [[unlikely]] {
    logged.proposal = locked->timestamp;
  }
  vote->voted_at = port_.node.now.monotonic;
  const WallTime min_recovery_time = requester_.get_min_recovery_time(logged.header);
  for (const Slot slot : state::SlotRange(open_slots)) {
    PreparedAttempt& attempt = vote->get_attempt(slot);
    if (!conflicts_.check_deadline(attempt.header)) {
      continue;
    }
    if (attempt.recovery_time < min_recovery_time) {
      // Recovery could no longer release the intents in time.
      conflicts_.reject_attempt(attempt.header.id, Cause::kDeadlinePassed,
                                attempt.header.criticality);
    } else if (vote_on_slot(attempt, snapshot, past_wait)) {
      fences_.record_vote(attempt);
      logged.yes_slots |= state::to_mask(slot);
      logged.promised_slots |= attempt.is_promised ? state::to_mask(slot) : 0;
    }
  }
  if (logged.yes_slots != 0) {
    const state::SharedVoteRecord record{{logged.header, logged.slots, logged.yes_slots,
                                          logged.promised_slots, logged.proposal, logged.work},
                                         std::exchange(vote->participants, {})};
    if (record.participants.empty()) {
      port_.log.append_record(record.vote);
    } else {
      port_.log.append_record(record);
    }
    port_.log.expedite_top_class(logged.header.criticality);
    requester_.watch_vote(*vote);
    intents_.add_vote(std::move(vote));
  }
}

sched::RunQueue::Task Voter::make_retry_task(const PreparedAttempt& attempt, PastWait past_wait,
                                             const std::optional<site::LockedTimestamp>& locked) {
  site::Prepare request{attempt.vote->logged.header, state::to_mask(attempt.header.id.slot),
                        attempt.header.deadline,     {},
                        Bytes(attempt.bytes),        attempt.is_predicted ? state::kAllSlots : 0};
  request.participants = attempt.vote->participants;
  return [this, request = std::move(request), past_wait, locked]() mutable {
    serve_prepare(std::move(request), past_wait, locked);
  };
}

void Voter::delay_vote(const PreparedAttempt& attempt, const VoteCheck& check) {
  const AttemptHeader& header = attempt.header;
  port_.node.metrics.increment(site::Counter::kPrepareWaits);
  for (const Intent& intent : attempt.intents) {
    if (check.reservation && (intent.operation.kind || check.reservation == LockMode::kExclusive)) {
      conflicts_.reserve_row(header, intent.operation.key, *check.reservation);
    }
  }
  if (const std::shared_ptr<WaitingSlot> earlier = waiting_slots_.find_request(header.id)) {
    // This is a resent prepare. The first copy votes again, and so repeats a lost preemption.
    conflicts_.resume_waiter(earlier->waiter);
    return;
  }
  auto slot = std::make_shared<WaitingSlot>();
  waiting_slots_.try_add_request(header.id, slot);
  slot->waiter =
      conflicts_.wait_for(header, check.blockers, Preemption::kOutranked,
                          [slot, retry = make_retry_task(attempt, PastWait::kNone)]() mutable {
                            slot.reset();
                            retry();
                          },
                          {&check.key, 1});
}

// Invariant: a fence precedes the vote of the attempt that has brought it, both in the log and on
// the clock. So that attempt commits above the covered ones without waiting for them.
void Voter::raise_fences(PreparedVote& vote, SlotMask slots) {
  for (const Slot slot : state::SlotRange(slots)) {
    if (const ByteView encoded = vote.get_attempt(slot).fences; !encoded.empty()) [[unlikely]] {
      fences_.raise_fences(
          decode_bytes<std::vector<state::Fence>>(encoded).value_or(std::vector<state::Fence>()));
    }
  }
}

// Slots vote in turn, so each sees the intents and promises of the earlier ones.
bool Voter::vote_on_slot(PreparedAttempt& attempt, Timestamp snapshot, PastWait past_wait) {
  const AttemptHeader& header = attempt.header;
  if (fences_.is_covered(attempt)) [[unlikely]] {
    conflicts_.reject_attempt(header.id, Cause::kSuperseded, header.criticality);
    return false;
  }
  if (checker_.exceeds_memory_limit(attempt)) {
    if (past_wait == PastWait::kMemory) {
      conflicts_.reject_attempt(header.id, Cause::kMemoryLimit, header.criticality);
    } else {
      // A client learns that its delete has committed before this site applies it.
      intents_.append_ready_writes(port_.log);
      port_.log.run_after({.entry_count = port_.log.get_appended_entry_count()},
                          make_retry_task(attempt, PastWait::kMemory));
    }
    return false;
  }
  intents_.add_attempt(attempt, attempt.vote->logged.proposal);
  const VoteCheck check = intents_.get_version_budget().admits_attempt(attempt, port_.node.options,
                                                                       port_.node.now.monotonic)
                              ? checker_.check_attempt(attempt)
                              : VoteCheck{Cause::kOverload};
  if (!check.reservation) {
    conflicts_.release_reservations(header.id.block, state::to_mask(header.id.slot));
  }
  if (!check.cause && check.blockers.empty()) {
    return true;
  }
  if (check.cause == Cause::kGuardFailed) {
    // The failure is a read below the other slots' proposal, and must survive a failover like one.
    port_.log.run_after(
        {port_.log.request_confirmation(), port_.log.protect_timestamp(snapshot)},
        [this,
         rejection = site::Rejection{header.id, Cause::kGuardFailed, snapshot, check.guard_index},
         criticality = header.criticality] {
          port_.send_completion(rejection.attempt.block.home, rejection, criticality);
        });
  } else if (check.cause == Cause::kMispredicted) {
    port_.send_completion(header.id.block.home,
                          site::Rejection{.attempt = header.id,
                                          .cause = Cause::kMispredicted,
                                          .timestamp = snapshot,
                                          .cells = list_speculated_cells(attempt)},
                          header.criticality);
  } else if (check.cause) {
    conflicts_.reject_attempt(header.id, *check.cause, header.criticality);
  } else {
    delay_vote(attempt, check);
  }
  intents_.withdraw_attempt(attempt);
  return false;
}

// Invariant: a yes vote leaves only after its record is logged.
void Voter::on_vote_logged(const state::VoteRecord& record) {
  // With witnesses, recovery starts at the control point.
  WallTime control_point = WallTime::max();
  if (const IntentIndex::Block* block = intents_.get_blocks().find(record.header.id)) {
    for (const std::unique_ptr<PreparedVote>& vote : block->votes) {
      control_point = std::min(control_point, vote->find_recovery_time());
    }
  }
  port_.send_completion(
      record.header.id.home,
      site::YesVote{record.header.id, record.yes_slots, record.promised_slots, record.proposal},
      record.header.criticality, false, control_point);
}

void Voter::prefetch_resolve(const site::Resolve& message, PrefetchStage stage) const {
  votes_.get_map().prefetch(message.resolution.block, stage);
  intents_.get_blocks().prefetch(message.resolution.block, stage);
}

void Voter::handle_resolve(const site::Resolve& message) {
  state::ResolveRecord resolution = message.resolution;
  if (const state::VotedBlock* logged = votes_.get_map().find(resolution.block);
      logged != nullptr && (logged->resolved & resolution.slots) != 0) {
    const IntentIndex::Block* open = intents_.get_blocks().find(resolution.block);
    acknowledge_slots({resolution.block, logged->resolved & resolution.slots &
                                             ~(open != nullptr ? open->get_returning_slots() : 0)});
    resolution.slots &= ~logged->resolved;
  }
  conflicts_.release_reservations(resolution.block, resolution.slots);
  // The tombstone takes effect now, so that a late prepare cannot follow the record in the log.
  IntentIndex::Block& block = intents_.get_blocks().find_or_insert(resolution.block);
  resolution.slots &= ~block.resolving_slots;
  if (resolution.slots == 0) {
    intents_.erase_if_unused(block);
    return;
  }
  block.resolving_slots |= resolution.slots;
  // Invariant: the entry's ceiling covers the commit timestamp, so every later vote proposes above.
  port_.log.observe_timestamp(resolution.commit_timestamp.value_or(Timestamp{}));
  port_.log.append_record(resolution);
  if (resolution.commit_timestamp) {
    release_slots(resolution);
  } else if (!block.votes.empty()) {
    // Invariant: a commit is forgotten, and then reported as abort, only after this shard has
    // logged it. So an abort is true only for a replica that still leads after receiving it.
    port_.log.expedite_entry(message.deadline);
    port_.log.run_after(port_.log.request_confirmation_by(message.deadline),
                        [this, resolution] { release_slots(resolution); });
  }
}

// Invariant: the outcome is chosen, so a later leader that lacks its record learns the same one. A
// vote or a write that depends on it follows that record in the log.
void Voter::release_slots(const state::ResolveRecord& resolution) {
  if (IntentIndex::Block* block = intents_.get_blocks().find(resolution.block)) {
    const SlotMask slots = intents_.resolve_slots(*block, resolution);
    conflicts_.release_slots(resolution.block, slots);
    if (resolution.commit_timestamp && slots != 0) {
      // A committed intent keeps its block until it is applied.
      delayed_writes_.watch_commits(*block, slots);
    }
  }
}

void Voter::on_resolution_logged(const state::ResolveRecord& record) {
  if (!record.commit_timestamp) {
    release_slots(record);
  }
  SlotMask slots = record.slots;
  if (IntentIndex::Block* block = intents_.get_blocks().find(record.block)) {
    slots &= ~block->get_returning_slots();
    block->resolving_slots &= ~record.slots;
    intents_.erase_if_unused(*block);
  }
  acknowledge_slots({record.block, slots});
}

// Invariant (P1): only a logged outcome is acknowledged. A commit that returns columns is
// acknowledged only with their values, so its block stays open until home has logged them.
void Voter::acknowledge_slots(state::BlockSlots slots) {
  constexpr std::ptrdiff_t kMaxMergeDistance = 16;
  auto& returned = votes_.get_returned_values();
  if (const state::ReturnedValues* values =
          returned.size() > 0 ? returned.find(slots.block) : nullptr;
      values != nullptr && (values->slots & slots.slots) != 0) {
    port_.send_payload(
        slots.block.home,
        site::Returned{slots.block, values->slots & slots.slots, values->select_cells(slots.slots)},
        values->criticality, std::nullopt);
    slots.slots &= ~values->slots;
  }
  if (slots.slots == 0) {
    return;
  }
  std::vector<state::BlockSlots>& blocks = acknowledgements_[slots.block.home].blocks;
  const auto same =
      std::ranges::find(blocks.end() - std::min(std::ssize(blocks), kMaxMergeDistance),
                        blocks.end(), slots.block, &state::BlockSlots::block);
  (same != blocks.end() ? *same : blocks.emplace_back(state::BlockSlots{slots.block})).slots |=
      slots.slots;
  acknowledge_at_ = std::min(acknowledge_at_, port_.node.now.monotonic + kAcknowledgementDelay);
}

void Voter::handle_shard_event(const site::ShardEvent& event) {
  requester_.handle_shard_event(event);
  conflicts_.release_locks_before_term(event.shard, event.term);
}

MonotonicTime Voter::poll() {
  intents_.append_ready_writes(port_.log);
  for (const auto& [block, slots] : intents_.get_returned_slots()) {
    acknowledge_slots({block, slots});
  }
  intents_.get_returned_slots().clear();
  if (port_.node.now.monotonic >= acknowledge_at_) {
    for (auto& [home, message] : acknowledgements_) {
      port_.send_completion(home, std::move(message));
    }
    acknowledgements_.clear();
    acknowledge_at_ = MonotonicTime::max();
  }
  return std::min({acknowledge_at_, requester_.poll(), delayed_writes_.poll(), pacer_.poll()});
}

}  // namespace firmdb::participant
