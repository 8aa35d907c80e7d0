// Gives every slot that depends on a lost shard one outcome at all survivors, as in
// spec/site_recovery.pml. Methods block, and throw std::runtime_error.
#pragma once

#include "recovery/loss_report.h"
#include "recovery/shard_caller.h"

namespace firmdb::recovery {

class Settlement {
 public:
  /// Takes the open slots from `surveys`, which has every survivor. The references must outlive it.
  Settlement(Environment& environment, ShardCaller& caller, std::vector<ShardId> lost_shards,
             Surveys surveys, RowSource& source);

  /// Returns when the open slots have outcomes. `surveys` must follow the fences of all survivors.
  void settle_slots();
  /// `recovered_at` is as in state::RecoveryState. Without it, the report predicts the outcomes of
  /// settle_slots(). It completes the source's votes, so call it once.
  LossReport make_report(std::optional<Timestamp> recovered_at);

 private:
  /// True if too few of its deciders are left for a ballot.
  [[nodiscard]] bool needs_command(const state::BlockHeader& header) const;
  /// Reads the ledgers, and returns a SettleStep for each survivor that needs one.
  ShardSteps decide_slots();
  /// Replaces the aborts at a home by a DiscardStep, if the source may have their writes.
  [[nodiscard]] ShardSteps separate_discards(ShardSteps steps) const;
  [[nodiscard]] std::optional<Timestamp> find_outcome(const state::AttemptId& slot) const;
  [[nodiscard]] bool is_open(ShardId shard, const state::AttemptId& slot) const;
  /// The open slots at any survivor, by block.
  [[nodiscard]] absl::btree_map<state::BlockId, state::SlotMask> list_open_slots() const;

  Environment& environment_;
  ShardCaller& caller_;
  const std::vector<ShardId> lost_shards_;
  std::vector<ShardId> survivors_;
  Surveys surveys_;
  RowSource& source_;
  CommitIndex ledgers_;
};

}  // namespace firmdb::recovery
