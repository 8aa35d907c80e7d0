// A site's logged votes, as bytes. It has no index by row: the leader keeps that, and logs the
// order in which the writes apply.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/cluster_version.h"
#include "state/block_map.h"
#include "state/record_ring.h"
#include "state/returned_values.h"
#include "state/row_store.h"

namespace firmdb::state {

/// Why an applied operation has changed no row.
enum class NoEffect : std::uint8_t { kNone, kGuard, kMissingRow, kMaxValue = kMissingRow };

/// The field order of these structs is part of the snapshot format.
struct LoggedOperation {
  /// The offsets in LoggedVote::work of the slot's SlotHeader and of the RowOperation.
  std::uint32_t header_offset = 0;
  std::uint32_t offset = 0;
  /// Timestamp{} unless the slot is committed.
  Timestamp commit_timestamp{};
  Slot slot = 0;
  /// It is applied, its slot is aborted, or its slot has no yes vote.
  bool is_done = false;
  NoEffect no_effect = NoEffect::kNone;
};

struct LoggedVote {
  BasicVote<Bytes> vote;
  /// One for each operation of `vote.work`, in its order.
  std::vector<LoggedOperation> operations;
  /// Of the operations that are not done.
  std::uint32_t open_count = 0;
};

struct VotedBlock {
  /// The tombstones: the slots whose outcome is logged, with or without a vote.
  SlotMask resolved = 0;
  /// With disjoint yes votes. One is removed when its last operation is done.
  absl::InlinedVector<LoggedVote, 1> votes;
};

/// A committed slot that has writes at this shard, all of which have matched no row.
struct UnchangedSlot {
  AttemptId id;
  Timestamp commit_timestamp{};
};

/// Appends one write to the `writes` of an ApplyRecord. `previous` is the vote of the one before.
void encode_applied_write(ByteWriter& writes, const AttemptId& vote, std::uint32_t operation_index,
                          AttemptId& previous);

class VoteStore {
 public:
  using Map = BlockMap<VotedBlock>;

  /// The references must outlive the store.
  VoteStore(RowStore& rows, RecordRing& changes, const ClusterVersion& active_version,
            const Duration& step_offset)
      : rows_(rows),
        changes_(changes),
        active_version_(active_version),
        step_offset_(step_offset) {}

  /// Starts the cache misses of applying an outcome of `id`, and then its writes.
  void prefetch_votes(const BlockId& id) const;
  /// Returns the yes slots that have SlotHeader::children.
  SlotMask apply_vote(const VoteRecord& record);
  /// The SlotHeader::children of those `slots` that have a yes vote and no outcome.
  [[nodiscard]] std::vector<ExpectedFiring> list_children(const BlockSlots& slots);
  void apply_resolution(const ResolveRecord& record);
  /// Returns the number of writes. `find_row(index)` returns the row of that write if the caller
  /// has it, and otherwise nullptr.
  std::size_t apply_writes(const ApplyRecord& record,
                           absl::FunctionRef<RowEntry*(std::size_t)> find_row);
  /// Those whose last operation the latest apply_writes() has applied.
  [[nodiscard]] std::span<const UnchangedSlot> get_unchanged_slots() const {
    return unchanged_slots_;
  }
  /// Ends a log entry: stores `time` as `expires_at` of the hold-offs that it wrote.
  void stamp_hold_offs(WallTime time);

  Map& get_map() { return blocks_; }
  BlockMap<ReturnedValues>& get_returned_values() { return returned_values_; }

 private:
  /// Of consecutive writes.
  struct BatchVote {
    AttemptId id;
    std::uint32_t block_hash = 0;
    std::uint32_t write_count = 0;
  };
  struct PendingWrite {
    std::uint64_t operation_index = 0;
    VotedBlock* block = nullptr;
    LoggedVote* vote = nullptr;
    LoggedOperation* logged = nullptr;
    RowEntry* row = nullptr;
    RowOperation operation;
    /// Set unless `row` is.
    std::uint32_t key_hash = 0;
  };

  /// Sets `block`, `vote` and `logged` of each write in `batch_`.
  void find_batch_votes();
  void apply_batch(std::span<PendingWrite> writes);
  void apply_write(const PendingWrite& write);
  void record_no_effect(const PendingWrite& write);
  void append_change(const PendingWrite& write, bool is_delete, ByteView row);

  RowStore& rows_;
  RecordRing& changes_;
  const ClusterVersion& active_version_;
  const Duration& step_offset_;
  Map blocks_;
  BlockMap<ReturnedValues> returned_values_;
  std::vector<VotedBlock*> finished_blocks_;
  /// Empty between log entries.
  std::vector<RowEntry*> unstamped_hold_offs_;
  std::vector<UnchangedSlot> unchanged_slots_;
  std::vector<PendingWrite> batch_;
  std::vector<BatchVote> batch_votes_;
  ByteWriter scratch_;
  ByteWriter row_scratch_;
};

}  // namespace firmdb::state
