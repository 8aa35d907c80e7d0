// The log records of the commit protocol, at homes, participants and witnesses.
#pragma once

#include "base/codec.h"
#include "state/decider.h"
#include "state/fence.h"
#include "state/firing.h"
#include "state/watermark.h"

namespace firmdb::state {

/// A participant's yes votes for slots of one block.
template <typename Text>
struct BasicVote {
  BlockHeader header;
  /// The slots in `work`.
  SlotMask slots = 0;
  /// Not empty.
  SlotMask yes_slots = 0;
  /// The site keeps every guard share of these slots at 0 or more.
  SlotMask promised_slots = 0;
  Timestamp proposal{};
  /// For each slot: a SlotHeader, and the size and bytes of a program::SiteWork.
  Text work;

  /// A vote is named after its first yes slot.
  [[nodiscard]] AttemptId get_id() const { return {header.id, get_first_slot(yes_slots)}; }
};
using VoteRecord = BasicVote<ByteView>;

/// A participant learned the outcome of slots.
struct ResolveRecord {
  BlockId block;
  SlotMask slots = 0;
  /// nullopt: abort.
  std::optional<Timestamp> commit_timestamp;
};

/// Applies committed writes to their rows and to the change stream, in this order.
struct ApplyRecord {
  /// See encode_applied_write().
  ByteView writes;
};

/// Drops the tombstones and witness state of closed blocks.
struct WatermarkRecord {
  std::vector<Watermark> watermarks;
};

/// What home logs of a slot.
struct HomeSlot {
  TransactionId transaction;
  WallTime deadline;
  /// Without `voted` and `proposed`.
  Timeline timeline;
  /// The Completion of a commit, encoded. Empty if that is empty.
  ByteView completion;
};

struct ShardSlots {
  ShardId shard{};
  SlotMask slots = 0;
};

/// Home started a block of attempts that write.
template <typename Text>
struct BasicBlock {
  BlockHeader header;
  absl::InlinedVector<ShardSlots, 8> participants;
  /// An encoded HomeSlot for each slot, from slot 0.
  Text slots;
  /// Concatenated ShardSlots values: the slots that have only guards at a participant.
  Text guard_only_slots;

  /// Replaces the contents of `writer` by `participants` and the bytes of `guard_only_slots`.
  ByteView encode_participants(ByteWriter& writer) const {
    encode_temporary(participants, writer);
    if (!guard_only_slots.empty()) [[unlikely]] {
      writer.write_raw(guard_only_slots);
    }
    return writer.get_view();
  }
};
using BlockRecord = BasicBlock<ByteView>;

/// Home accepts commit in ballot 0.
struct CommitRecord {
  BlockId block;
  SlotMask slots = 0;
  CommitValue value;
  WallTime voted_at;
  WallTime proposed_at;
};

/// One step of a decider for each of `slots`.
struct BallotRequest {
  BlockId block;
  SlotMask slots = 0;
  /// The earliest deadline of `slots`, and the criticality: the urgency of the reply.
  WallTime deadline;
  Criticality criticality = 0;
  BallotStep step = BallotStep::kAccept;
  DeciderState input;

  [[nodiscard]] bool is_commit_proposal() const {
    return step == BallotStep::kAccept && input.accepted && input.accepted->ballot == kCommitBallot;
  }
};

struct BallotRecord {
  BallotRequest request;
  /// The other decider of this step.
  ShardId partner{};
};

/// Home drops blocks whose outcomes every participant has logged.
struct ForgetRecord {
  std::vector<BlockId> blocks;
};

/// Reports on the outcome stream that the firings in `slots` are undecided after their deadlines.
struct UnknownOutcomeRecord {
  BlockId block;
  SlotMask slots = 0;
  WallTime reported_at;
};

/// A participant's value for a program::ReturnedColumn.
struct ReturnedCell {
  Slot slot = 0;
  std::uint32_t index = 0;
  /// An encoded Value.
  ByteView value;
};

/// Completes the results of committed slots that return columns. One without `cells` is overdue.
struct ResultRecord {
  BlockId block;
  SlotMask slots = 0;
  /// Concatenated ReturnedCell values, ordered by slot and index: all or none of each slot's.
  ByteView cells;
};

/// New tags: 66 to 77.
using CommitRecords =
    TaggedVariant<Tagged<4, VoteRecord>, Tagged<5, ResolveRecord>, Tagged<6, ApplyRecord>,
                  Tagged<7, WatermarkRecord>, Tagged<9, CommitRecord>, Tagged<10, BallotRecord>,
                  Tagged<12, ForgetRecord>, Tagged<25, UnknownOutcomeRecord>,
                  Tagged<46, FenceRecord>, Tagged<66, BlockRecord>, Tagged<77, ResultRecord>>;

struct ApplyContext;
void apply_record(ApplyContext& context, const VoteRecord& record);
void apply_record(ApplyContext& context, const ResolveRecord& record);
void apply_record(ApplyContext& context, const ApplyRecord& record);
void apply_record(ApplyContext& context, const WatermarkRecord& record);
void apply_record(ApplyContext& context, const BlockRecord& record);
void apply_record(ApplyContext& context, const CommitRecord& record);
void apply_record(ApplyContext& context, const BallotRecord& record);
void apply_record(ApplyContext& context, const ForgetRecord& record);
void apply_record(ApplyContext& context, const UnknownOutcomeRecord& record);
void apply_record(ApplyContext& context, const FenceRecord& record);
void apply_record(ApplyContext& context, const ResultRecord& record);

}  // namespace firmdb::state
