// Home's part in the commit protocol (docs/commit-protocol.md). It collects attempts in blocks, and
// takes each slot from its prepares to an outcome that every participant has logged. It lasts for
// one term.
#pragma once

#include <absl/container/btree_map.h>

#include "sched/timer_queue.h"
#include "site/leader_port.h"
#include "state/decided_blocks.h"
#include "state/stable_map.h"
#include "txn/delay_cache.h"
#include "txn/open_block.h"

namespace firmdb::txn {

/// The owner of the attempts. It may call the Decider.
class DeciderListener {
 public:
  virtual ~DeciderListener() = default;

  /// Returns the owner of an earlier term's undecided attempt, or nullptr if it cannot have been
  /// proposed.
  virtual Transaction* inherit_attempt(const state::AttemptHeader& header) = 0;
  /// The attempt has all its votes, and waits for confirm_attempt().
  virtual void on_validation_due(Transaction& owner, Timestamp timestamp,
                                 bool are_guards_promised) = 0;
  /// The outcome of `owner` is about to be applied.
  virtual void prefetch_owner(const Transaction& /*owner*/, PrefetchStage /*stage*/) {}
  /// The commit of an attempt with children is appended. Further records share its entry.
  virtual void on_commit_appended(Transaction& owner) = 0;
  /// For a triggered transaction, the record of the abort may only be appended. A time is
  /// WallTime() if the attempt did not get that far.
  virtual void on_attempt_aborted(Transaction& owner, WallTime voted_at, WallTime proposed_at) = 0;
};

class Decider {
 public:
  using LoggedBlocks = state::StableMap<BlockId, state::HomeBlock>;

  /// The references must outlive the decider.
  Decider(site::LeaderPort& port, LoggedBlocks& logged_blocks, DeciderListener& listener)
      : port_(port), logged_blocks_(logged_blocks), listener_(listener) {}

  /// Takes over the blocks of earlier terms, the most critical first. Call it once, first.
  void inherit_blocks();

  [[nodiscard]] DelayCache& get_delays() const { return delays_; }

  AttemptId add_attempt(Transaction& owner, const AttemptPlan& plan,
                        const state::ShardList& witnesses, const program::WriteSet& writes);
  /// Returns nullptr for an unknown attempt, and once its owner has been told the outcome.
  [[nodiscard]] Transaction* find_owner(const AttemptId& id) const;
  [[nodiscard]] state::ShardList list_participants(const AttemptId& id) const;
  [[nodiscard]] state::ShardList list_missing_voters(const AttemptId& id) const;
  /// For a chosen attempt: the participants that are not known to have logged its outcome.
  [[nodiscard]] state::ShardList list_unacknowledged_shards(const AttemptId& id) const;
  [[nodiscard]] bool has_witnesses(const AttemptId& id) const {
    return !find_block(id.block)->header.witnesses.empty();
  }
  /// True until the attempt is proposed.
  [[nodiscard]] bool can_drop_attempt(const AttemptId& id) const;
  /// Aborts such an attempt without telling its owner.
  void drop_attempt(const AttemptId& id);
  /// The attempt's parent has committed below `timestamp`.
  void release_child(const AttemptId& id, Timestamp timestamp);
  /// The attempt is valid at the timestamp of on_validation_due().
  void confirm_attempt(const AttemptId& id);

  void handle_vote(ShardId participant, const site::YesVote& vote);
  void handle_report(ShardId witness, const state::BallotRequest& report);
  void handle_resolved(ShardId participant, const site::Resolved& message);
  void handle_inquiry(ShardId participant, const site::Inquire& inquiry);
  void resend_to_shard(ShardId shard);

  void on_block_logged(const BlockId& id);
  void on_ballot_logged(const state::BallotRecord& record, SlotMask slots);
  void on_slots_chosen(const BlockId& id, SlotMask slots, const state::DeciderState& decider);
  /// Site time has stepped back by `shift`.
  void handle_backward_step(Duration shift);
  void on_block_forgotten(const BlockId& id);

  /// Seals the blocks that are due, and proposes the ready slots. Returns when to call it again.
  MonotonicTime poll();
  /// With `max_exception_count` exceptions, its floor is at the next open block.
  [[nodiscard]] state::Watermark make_watermark(std::size_t max_exception_count = 65'536) const;

 private:
  using Participant = OpenBlock::Participant;
  using Revocation = OpenBlock::Revocation;

  [[nodiscard]] OpenBlock* find_block(const BlockId& id) const;
  [[nodiscard]] state::DeciderState get_logged_state(const OpenBlock& block, SlotMask group) const;
  [[nodiscard]] WallTime get_time() const { return port_.node.now.wall; }
  /// From a proposal to the farther witness's acceptance.
  [[nodiscard]] Duration estimate_reply_time(const OpenBlock& block) const;

  // decider.cpp: blocks, votes and timers.
  OpenBlock& add_block(const state::BlockHeader& header);
  void inherit_block(const state::HomeBlock& logged);
  /// Until when `slot` may wait for others, if the load allows `interval`.
  [[nodiscard]] MonotonicTime find_batch_end(const OpenBlock& block, Slot slot,
                                             Duration interval) const;
  void seal_block(OpenBlock& block);
  void send_prepare(const OpenBlock& block, const Participant& participant);
  void advance_voted_slots(OpenBlock& block, SlotMask slots);
  void mark_ready(OpenBlock& block, SlotMask slots);
  void arm_timer(OpenBlock& block, MonotonicTime time);
  void handle_timer(OpenBlock& block);

  // decider_commit.cpp: ballot 0.
  void propose_ready_slots(OpenBlock& block);
  /// Sets SlotState::control_point and SlotState::relayed_revocation_at of a proposed slot.
  void plan_revocation(OpenBlock& block, Slot slot) const;
  [[nodiscard]] bool is_revocation_due(const OpenBlock& block, Slot slot) const;
  void send_proposals(const OpenBlock& block, SlotMask slots, ShardId witness);
  void accept_commit(OpenBlock& block, SlotMask slots);

  // decider_revocation.cpp: the ballots above 0.
  /// Asks the witnesses whether they have accepted inherited slots, and revokes those that remain
  /// a round trip later. Returns the members of `slots` that have the time for that.
  SlotMask query_witnesses(OpenBlock& block, SlotMask slots);
  void revoke_slots(OpenBlock& block, SlotMask slots);
  void start_revocations();
  void send_first_revocations(OpenBlock& block, SlotMask group, Revocation& revocation);
  void send_revocation(const OpenBlock& block, SlotMask group, ShardId witness);
  void start_ballot(const OpenBlock& block, SlotMask group, Revocation& revocation,
                    ShardId witness);
  void send_join(OpenBlock& block, SlotMask group, Revocation& revocation, ShardId witness);
  void schedule_join(OpenBlock& block, SlotMask group, Revocation& revocation);
  void schedule_retry(OpenBlock& block, Revocation& revocation);
  void retry_revocation(OpenBlock& block, SlotMask group, Revocation& revocation);
  /// Reports the firings that are undecided after their deadlines. Returns when to call it again.
  MonotonicTime report_unknown_outcomes(OpenBlock& block);
  void handle_recovery_report(OpenBlock& block, SlotMask slots, ShardId witness,
                              const state::DeciderState& other);
  /// Returns true if `other` proves that abort is chosen.
  bool advance_revocation(OpenBlock& block, SlotMask group, Revocation& revocation, ShardId witness,
                          const state::DeciderState& other);
  void append_step(const OpenBlock& block, SlotMask slots, state::BallotStep step,
                   const state::DeciderState& input, ShardId partner);

  // decider_outcome.cpp: from a chosen outcome to forgetting.
  void drop_slots(OpenBlock& block, SlotMask slots);
  /// Drops unproposed slots, and tells their owners.
  void abort_slots(OpenBlock& block, SlotMask slots);
  void prefetch_owners(const OpenBlock& block, SlotMask slots, PrefetchStage stage) const;
  void notify_aborts(OpenBlock& block, SlotMask slots);
  /// Near the deadline, sends the participants an outcome that does not depend on home's log.
  void announce_outcome(const OpenBlock& block, SlotMask slots, const state::DeciderState& proof);
  void learn_outcome(OpenBlock& block, SlotMask slots, state::DeciderState proof, ShardId witness);
  void send_resolve(const OpenBlock& block, const Participant& participant, SlotMask slots,
                    std::optional<Timestamp> commit_timestamp, std::optional<Criticality> urgency);
  /// Tells the first witness of a commit, if a participant asks it to recover before it learns
  /// that.
  void cancel_recovery(const OpenBlock& block, SlotMask slots, const state::DeciderState& decider);
  void resend_outcomes(const OpenBlock& block, const Participant& participant);
  void waive_abort_acknowledgements(OpenBlock& block, Participant& participant);
  void forget_if_settled(OpenBlock& block);

  site::LeaderPort& port_;
  LoggedBlocks& logged_blocks_;
  DeciderListener& listener_;
  mutable DelayCache delays_{port_};
  /// Until their ForgetRecord is applied.
  absl::btree_map<BlockId, std::unique_ptr<OpenBlock>> blocks_;
  /// By the remainder of its sequence: the latest of `blocks_`, or nullptr. It saves the tree's
  /// cache misses.
  std::array<OpenBlock*, 1024> recent_blocks_{};
  std::uint64_t block_count_ = 0;
  std::vector<OpenBlock*> unsealed_blocks_;
  std::vector<BlockId> ready_blocks_;
  std::vector<state::BlockSlots> new_revocations_;
  sched::TimerQueue<BlockId> timers_;
  state::ForgetRecord settled_blocks_;
  MonotonicTime forget_at_ = MonotonicTime::max();
  ByteWriter scratch_;
};

/// The transport retransmits lost datagrams, so this only covers a lost session or a full queue.
inline constexpr Duration kResendInterval = std::chrono::milliseconds(100);
inline constexpr unsigned kMaxBackoffFactor = 10;

}  // namespace firmdb::txn
