// A block as its home's leader holds it, from its first slot until it is forgotten.
#pragma once

#include <array>
#include <span>

#include "program/write_set.h"
#include "site/messages.h"

namespace firmdb::txn {

using state::AttemptId;
using state::BlockId;
using state::Slot;
using state::SlotMask;

struct Transaction;

/// An attempt that writes, as the Decider needs it.
struct AttemptPlan {
  Criticality criticality = 0;
  state::SlotHeader header;
  /// No commit is proposed after it.
  WallTime control_point;
  /// The commit timestamp is at or above it.
  Timestamp timestamp{};
  Timeline timeline;
  /// As in state::HomeSlot.
  ByteView completion;
  /// Each is announced to its home, if that is a participant.
  std::span<const state::ExpectedFiring> remote_children;
  /// It has read rows. An attempt whose guards are not all promised is validated anyway.
  bool needs_validation = false;
  bool has_children = false;
  /// Its participants answer site::Cause::kPredictionBlocked, except for `verifying_shard`.
  bool is_predicted = false;
  std::optional<ShardId> verifying_shard;
  std::optional<state::FenceWork> fence_work;
  /// If set, it gets a block of its own.
  std::optional<site::LockedTimestamp> locked_timestamp;
};

/// The stages of a slot, in the only order in which it can pass them.
enum class SlotStage : std::uint8_t {
  /// Waits for the votes, and for an undecided parent.
  kVoting,
  kValidating,
  /// Waits for the BlockRecord to be applied, and for the end of the poll.
  kReady,
  // From here on, the leader cannot abort it alone.
  kProposed,
  /// To be revoked. No leader of home has sent a revocation, so home can still accept commit.
  kUnrevoked,
  /// Home uses kRevokeBallot and kOverrideBallot.
  kRevoking,
  /// Home may have sent a higher ballot.
  kRecovering,
  /// The record that chooses its outcome is appended.
  kLearned,
  /// That record is applied, or the slot is dropped.
  kChosen,
};

struct OpenBlock {
  struct SlotState {
    /// nullptr once it has been told the outcome.
    Transaction* owner = nullptr;
    WallTime deadline;
    Duration recovery_lead{};
    /// In kProposed, the time at which the proposal is revoked.
    WallTime control_point;
    /// The largest proposal so far; final once the slot is validated or proposed.
    Timestamp timestamp{};
    WallTime voted_at;
    WallTime proposed_at;
    /// Of a proposal.
    MonotonicTime resend_at = MonotonicTime::max();
    /// From then on, the proposal is revoked if the links to both witnesses may be cut.
    MonotonicTime relayed_revocation_at = MonotonicTime::max();
    /// state::FenceSubject::max_timestamp, if the attempt can be fenced.
    Timestamp fence_timestamp{UINT64_MAX};
    /// The highest `timestamp` that all votes so far allow without a validation.
    Timestamp max_timestamp{UINT64_MAX};
  };

  struct Participant {
    ShardId shard{};
    SlotMask unvoted_slots = 0;
    /// Chosen, but not known to be logged there.
    SlotMask unacknowledged_slots = 0;
    /// Its `slots` are those that write there. Its `work` is kept until they have all voted.
    site::Prepare prepare;
  };

  /// Invariant: the slots that share one have the same stage and the same logged state.
  struct Revocation {
    state::Ballot highest_ballot = state::kOverrideBallot;
    /// The witness of the latest ballot above kOverrideBallot whose promise home has appended.
    std::optional<ShardId> partner;
    unsigned retry_count = 0;
    MonotonicTime retry_at = MonotonicTime::max();
    /// When the first witness's reply to the first revocation is overdue.
    MonotonicTime reply_due_at;
  };

  /// Requires an unsealed block with a free slot.
  Slot add_slot(Transaction& owner, const AttemptPlan& plan, const program::WriteSet& writes,
                ByteWriter& scratch);

  /// The slots in the stages from `first` to `last`.
  [[nodiscard]] SlotMask get_slots(SlotStage first, SlotStage last) const;
  [[nodiscard]] SlotMask get_slots(SlotStage stage) const {
    return stages[static_cast<std::size_t>(stage)];
  }
  [[nodiscard]] SlotMask get_unproposed_slots() const {
    return get_slots(SlotStage::kVoting, SlotStage::kReady);
  }
  /// Whether the slots of a Revocation are in `stage`.
  [[nodiscard]] bool is_in_stage(SlotMask group, SlotStage stage) const {
    return (get_slots(stage) & group) != 0;
  }
  /// Asserts that no slot returns to an earlier stage.
  void set_stage(SlotMask mask, SlotStage stage);

  [[nodiscard]] WallTime get_earliest_deadline(SlotMask mask) const;
  /// The members of `mask` that have the timestamp of its first.
  [[nodiscard]] SlotMask select_by_timestamp(SlotMask mask) const;
  Participant& add_participant(ShardId shard, site::Prepare prepare);
  Participant* find_participant(ShardId shard);
  [[nodiscard]] bool is_settled() const;

  state::BlockHeader header;
  /// That of its only slot: see AttemptPlan.
  std::optional<site::LockedTimestamp> locked_timestamp;
  std::array<SlotMask, static_cast<std::size_t>(SlotStage::kChosen) + 1> stages{};
  SlotMask awaiting_parent = 0;
  SlotMask needing_validation = 0;
  /// A vote lacks a promise, or the timestamp exceeds SlotState::max_timestamp.
  SlotMask unpromised = 0;
  SlotMask with_children = 0;
  SlotMask from_clients = 0;
  /// This leader has appended their UnknownOutcomeRecord.
  SlotMask reported_as_unknown = 0;
  /// Aborted without a proposal, so no participant needs to acknowledge that.
  SlotMask dropped = 0;
  /// As in state::BlockRecord. Only until it is sealed.
  Bytes guard_only_slots;
  std::vector<SlotState> slots;
  std::vector<Participant> participants;
  /// Their shards, in one cache line for find_participant().
  state::ShardList participant_shards;
  state::SlotGroups<Revocation> revocations;

  /// The `slots` of its BlockRecord, and the size of that and the prepares. Only until it is
  /// sealed.
  Bytes home_slots;
  std::size_t byte_count = 0;
  MonotonicTime seal_at = MonotonicTime::max();
  bool is_sealed = false;
  bool is_logged = false;
  bool is_forgetting = false;

  MonotonicTime created_at;
  /// When the ready slots stop waiting for the others.
  MonotonicTime propose_at = MonotonicTime::max();
  MonotonicTime timer_at = MonotonicTime::max();
  /// For the prepares and the outcomes.
  MonotonicTime resend_at = MonotonicTime::max();
  unsigned resend_count = 0;
};

}  // namespace firmdb::txn
